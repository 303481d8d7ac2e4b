package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// submitClientLines is submitLines for a client's connection.
func (s *slotScript) submitClientLines(connection *Connection, retention time.Duration, lines ...string) {
	for _, line := range lines {
		compiled, err := command.Compile(commandtest.SplitArguments(line), command.Options{TokenRetention: retention})
		testutil.RequireNoError(s.t, err)
		s.submitOperation(operation.Session{Number: 1}, compiled, requester{connection: connection, done: func(reply []byte) { s.replies[line] = string(reply) }})
	}
	s.runDeferredSteps()
}

func TestLostWriteGetsOnlyARecordedReplyOfItsDuplicate(t *testing.T) {
	const line = "ONCE token SET a 1"
	for _, test := range []struct {
		reply     operation.Reply
		isSettled bool
	}{
		{replyOK, true},
		{operation.NewExecutedReply([]byte("-CHECKFAILED 0 a\r\n")), true},
		{operation.NewExecutedReply([]byte("-ERR not recorded\r\n")), false},
		{operation.ReplyOverloaded, false},
		{operation.ReplyUnknown, false},
	} {
		s, connection := newSlotScript(t), &Connection{}
		s.submitClientLines(connection, time.Hour, line)
		s.loseFlow(1)
		if s.runDeferredSteps(); len(s.submissions) != 2 || s.submissions[0].session == s.submissions[1].session {
			t.Fatalf("the submissions are %+v; expected a duplicate in another session", s.submissions)
		}
		s.submissions[1].done(test.reply)
		s.runDeferredSteps()
		expected := test.reply
		if !test.isSettled {
			if expected = operation.ReplyUnknown; s.replies[line] != "" {
				t.Errorf("after %q, the write has the reply %q before its deadline", test.reply.Data, s.replies[line])
			}
			s.now += operation.RequestTimeout
			s.answerLostWrites()
		}
		s.expectReply(line, string(expected.Data))
		if s.submitClientLines(connection, time.Hour, "SET a 3"); (len(s.submissions) == 3) != test.isSettled {
			t.Errorf("after %q, a later write has the reply %q; expected that it runs only after a result", test.reply.Data, s.replies["SET a 3"])
		}
	}
}

// The keys "a" and "d" are in partition 1, and "b" in partition 0.
func TestRule7DuplicateNeedsATokenAndNoOrder(t *testing.T) {
	for _, test := range []struct {
		lines         []string
		retention     time.Duration
		expectedCount int
	}{
		{[]string{"SET a 1"}, time.Hour, 0},
		{[]string{"ONCE t SET a 1"}, operation.RequestTimeout, 0},
		{[]string{"ONCE t SET a 1", "SET a 2"}, time.Hour, 0},
		{[]string{"SET a 1", "ONCE t SET a 2"}, time.Hour, 0},
		{[]string{"ONCE t SET a 1", "ONCE u SET d 2", "GET b"}, time.Hour, 3},
		{[]string{"ONCE t MSET a 1 b 1"}, time.Hour, 2},
		{[]string{"SET b 1", "ONCE t MSET a 2 b 2"}, time.Hour, 0},
	} {
		s := newSlotScript(t)
		s.submitClientLines(&Connection{}, test.retention, test.lines...)
		s.submissions = nil
		for key := range s.flows {
			s.loseFlow(key.partition)
		}
		if s.runDeferredSteps(); len(s.submissions) != test.expectedCount {
			t.Errorf("%q with a retention of %v: %d operations are sent again; expected %d", test.lines, test.retention, len(s.submissions), test.expectedCount)
		}
	}
}

func TestRule7WriteIsNotRepeatedAfterALaterOneHasRun(t *testing.T) {
	s := newSlotScript(t)
	s.submitClientLines(&Connection{}, time.Hour, "ONCE t SET a 1", "SET a 2")
	s.submissions[1].done(replyOK)
	s.submissions = nil
	s.loseFlow(1)
	s.expectSent()
}

func TestLostTransactionGetsTheReplyOfItsDuplicate(t *testing.T) {
	const line = "ONCE token MSET a 1 b 1"
	s := newSlotScript(t)
	s.submitClientLines(&Connection{}, time.Hour, line)
	s.submissions = nil
	s.loseFlow(0)
	s.loseFlow(1)
	s.runDeferredSteps()
	for _, piece := range s.submissions {
		piece.done(replyOK)
	}
	s.runDeferredSteps()
	if s.expectReply(line, "+OK"); len(s.lostWrites)+len(s.lostKeyCounts) != 0 {
		t.Errorf("%d lost writes block %d keys; expected none", len(s.lostWrites), len(s.lostKeyCounts))
	}
}

func TestLostWriteStaysUnknownOnceACommandWasRefusedForThat(t *testing.T) {
	const line = "ONCE token SET a 1"
	for _, laterLine := range []string{"SET a 2", "MSET a 2 b 2"} {
		s, connection := newSlotScript(t), &Connection{}
		s.submitClientLines(connection, time.Hour, line)
		s.loseFlow(1)
		s.submitClientLines(connection, time.Hour, laterLine)
		s.expectReply(laterLine, string(operation.ReplyBehindUnknown.Data))
		s.submissions[1].done(replyOK)
		s.runDeferredSteps()
		s.now += operation.RequestTimeout
		s.answerLostWrites()
		if s.expectReply(line, string(operation.ReplyUnknown.Data)); len(s.refusedLostKeys) != 0 {
			t.Errorf("%d keys are still marked; expected none", len(s.refusedLostKeys))
		}
	}
}

// Each failure of a link examines all lost writes again, so the record of an unknown write must last as long as a lost one behind it.
func TestRule7WriteIsNotRepeatedAfterAnEarlierOneHasBecomeUnknown(t *testing.T) {
	s, connection := newSlotScript(t), &Connection{}
	s.submitClientLines(connection, time.Hour, "SET a 1")
	s.now += operation.RequestTimeout / 2
	s.submitClientLines(connection, time.Hour, "ONCE t SET a 2")
	s.loseFlow(1)
	s.runDeferredSteps()
	s.now += operation.RequestTimeout / 2
	s.answerLostWrites()
	s.pruneUnknownWrites()
	s.expectReply("SET a 1", string(operation.ReplyUnknown.Data))
	s.submitClientLines(connection, time.Hour, "ONCE u SET b 3")
	s.submissions = nil
	s.loseFlow(0)
	s.expectSent("0:b=3")
}
