package router

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// slotScript is a core with two local partitions, whose every answer is one call of the test.
// The keys "a" and "d" start in partition 1, and "b" in partition 0.
type slotScript struct {
	*core
	t       *testing.T
	sent    []submission
	replies map[string]string // by command line
}

func newSlotScript(t *testing.T) *slotScript { return newPartitionedSlotScript(t, 2) }

// newPartitionedSlotScript has partitionCount local partitions. With three, "b", "c" and "a" start in partitions 0, 1 and 2.
func newPartitionedSlotScript(t *testing.T, partitionCount int) *slotScript {
	cluster := transporttest.NewConfig(1, 1)
	cluster.PartitionCount = partitionCount
	s := &slotScript{t: t, replies: map[string]string{}}
	options := Options{Cluster: cluster, Placement: placement.New(cluster), Locals: map[placement.PartitionID]Local{}}
	for _, partition := range options.Placement.GetPartitionIDs() {
		options.Locals[partition] = &echoLocal{}
	}
	s.core = newCore(options, nil, func(config.NodeID) {}, func(pending *request) func(operation.Reply) {
		return func(reply operation.Reply) { s.receiveLocalReply(pending, reply) }
	})
	s.mergeTable(slotmap.DivideEvenly(options.Placement.GetPartitionIDs()))
	return s
}

func moveKey(key string, owner placement.PartitionID) slotmap.Table {
	slot := slotmap.GetSlot([]byte(key))
	return slotmap.Table{{First: slot, Last: slot, Owner: owner, Version: 2}}
}

func (s *slotScript) submitLines(lines ...string) {
	for _, line := range lines {
		compiled, err := command.Compile(commandtest.SplitArguments(line), command.Options{})
		testutil.RequireNoError(s.t, err)
		s.submitOperation(operation.Session{Number: 1}, compiled, requester{done: func(reply []byte) { s.replies[line] = string(reply) }})
	}
}

// expectSent checks the operations that were sent since the last call, as PARTITION:KEYS and the last payload byte.
// A piece is in brackets, and the start of a watch ends with a question mark.
func (s *slotScript) expectSent(expected ...string) {
	s.t.Helper()
	s.runDeferredSteps()
	var actual []string
	for _, next := range s.submissions {
		text := fmt.Sprint(next.operation.Partition, ":")
		command.VisitKeys(next.operation.Payload, func(key []byte) { text += string(key) })
		if payload := next.operation.Payload; next.operation.Kind == command.KindWrite {
			text += "=" + string(payload[len(payload)-1:])
		} else if next.operation.Kind == command.KindStaleRead {
			text += "?"
		}
		if next.operation.Participation != nil {
			text = "[" + text + "]"
		}
		actual = append(actual, text)
	}
	if s.sent, s.submissions = append(s.sent, s.submissions...), nil; !slices.Equal(actual, expected) {
		s.t.Fatalf("sent %v; expected %v", actual, expected)
	}
}

func (s *slotScript) answerSent(index int, reply string) {
	s.sent[index].done(operation.NewExecutedReply([]byte(reply)))
}

// answerWatches is expectSent for the starts of watches, which it then confirms.
func (s *slotScript) answerWatches(expected ...string) {
	s.t.Helper()
	s.expectSent(expected...)
	for _, watch := range s.sent[len(s.sent)-len(expected):] {
		watch.done(replyOK)
	}
}

func (s *slotScript) refuseAsMoved(index int) {
	s.sent[index].done(operation.NewMovedReply(moveKey("a", 0)))
}

func (s *slotScript) expectReply(line, prefix string) {
	s.t.Helper()
	for s.runDeferredSteps(); len(s.completions) > 0; {
		s.completions[0].done(s.completions[0].reply)
		s.completions = s.completions[1:]
	}
	if !strings.HasPrefix(s.replies[line], prefix) {
		s.t.Fatalf("%s has the reply %.80q; expected %q", line, s.replies[line], prefix)
	}
}

func (s *slotScript) expectIdle() {
	s.t.Helper()
	if s.runDeferredSteps(); len(s.flows) > 0 || len(s.holds) > 0 || len(s.spanningReads) > 0 || s.requestBytes != 0 {
		s.t.Errorf("%d flows, %d holds, %d sessions with reads and %d bytes remain", len(s.flows), len(s.holds), len(s.spanningReads), s.requestBytes)
	}
}

func TestMovedOperationsFollowEarlierOnesInOrder(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1", "SET a 2", "SET a 3")
	s.expectSent("1:a=1", "1:a=2", "1:a=3")
	s.refuseAsMoved(2)
	s.submitLines("SET a 4", "SET d 5")
	s.refuseAsMoved(1)
	s.expectSent("1:d=5")
	s.answerSent(0, "+first\r\n")
	s.expectSent("0:a=2", "0:a=3", "0:a=4")
	for index := 3; index < len(s.sent); index++ {
		s.answerSent(index, "+OK\r\n")
	}
	s.expectReply("SET a 1", "+first")
	s.expectReply("SET a 2", "+OK")
	s.expectIdle()
}

func TestNewHintWaitsForOperationsAtFormerOwner(t *testing.T) {
	for _, reply := range []operation.Reply{operation.NewExecutedReply([]byte("+OK\r\n")), operation.ReplyUnknown} {
		s := newSlotScript(t)
		s.submitLines("SET a 1")
		s.mergeTable(moveKey("a", 0))
		s.submitLines("SET a 2")
		s.expectSent("1:a=1")
		if s.sent[0].done(reply); reply.Outcome == operation.ReplyUnknown.Outcome {
			s.expectReply("SET a 2", "-NOQUORUM")
			s.expectIdle()
		} else {
			s.expectSent("0:a=2")
		}
	}
}

func TestReadIsSplitAgainWhenOneOfItsSlotsMoves(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a b d a")
	s.answerWatches("0:b?", "1:ada?")
	s.expectSent("0:b", "1:ada")
	s.refuseAsMoved(3)
	s.expectSent("[0:aba]", "[1:d]")
	s.answerSent(2, "*1\r\n+old\r\n")
	s.answerSent(4, "*4\r\n+a\r\n+b\r\n+d\r\n+a\r\n")
	s.answerSent(5, "*4\r\n+a\r\n+b\r\n+d\r\n+a\r\n")
	s.expectReply("MGET a b d a", "*4\r\n+a\r\n+b\r\n+d\r\n+a\r\n")
	s.expectIdle()
}

func TestOvertakenReadIsRefused(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("GET a", "STRLEN a")
	s.expectSent("1:a", "1:a")
	s.refuseAsMoved(0)
	s.answerSent(1, ":0\r\n")
	s.expectSent()
	s.expectReply("GET a", "-NOQUORUM")
	s.expectIdle()
}

func TestRefusedReadOvertakesNoHeldOperation(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1", "GET a")
	s.expectSent("1:a=1", "1:a")
	s.refuseAsMoved(0)
	s.sent[1].done(operation.ReplyOverloaded)
	s.expectSent("0:a=1")
	s.answerSent(2, "+OK\r\n")
	s.expectReply("SET a 1", "+OK")
	s.expectReply("GET a", "-OVERLOADED")
	s.expectIdle()
}

func TestRefusedReadOvertakesNoReturnedOperation(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1", "GET a")
	s.expectSent("1:a=1", "1:a")
	s.returnSent(0)
	s.sent[1].done(operation.ReplyOverloaded)
	s.expectSent("1:a=1")
	s.answerSent(2, "+OK\r\n")
	s.expectReply("SET a 1", "+OK")
	s.expectReply("GET a", "-OVERLOADED")
	s.expectIdle()
}

func (s *slotScript) returnSent(index int) {
	s.sent[index].done(operation.NewReturnedReply(operation.ReplyNoQuorum))
}

// The former owner of a returns the write of d, and answers the read of d that follows the MGET.
func TestReadOfSeveralSlotsSurvivesMoveBesideOtherCommands(t *testing.T) {
	for _, answerOrder := range [][]int{{0, 1, 2, 3}, {1, 0, 3, 2}, {3, 1, 2, 0}, {0, 3, 1, 2}} {
		s := newSlotScript(t)
		s.submitLines("SET a 1", "MGET a d a", "GET d", "SET d 2")
		s.expectSent("1:a=1", "1:ada", "1:d", "1:d=2")
		for _, index := range answerOrder {
			[]func(int){s.refuseAsMoved, s.refuseAsMoved, func(index int) { s.answerSent(index, "+early\r\n") }, s.returnSent}[index](index)
			s.runDeferredSteps()
		}
		s.expectSent("0:a=1", "[0:aa]", "[1:d]", "1:d", "1:d=2")
		for index, reply := range []string{"+OK\r\n", "*3\r\n+a\r\n+d\r\n+a\r\n", "*3\r\n+a\r\n+d\r\n+a\r\n", "+d\r\n", "+OK\r\n"} {
			s.answerSent(4+index, reply)
		}
		s.expectReply("MGET a d a", "*3\r\n+a\r\n+d\r\n+a\r\n")
		s.expectReply("SET a 1", "+OK")
		s.expectReply("GET d", "+d")
		s.expectReply("SET d 2", "+OK")
		s.expectIdle()
	}
}

func TestReadOfSeveralSlotsIsSentOnce(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a d", "SET {a}other 1")
	s.expectSent("1:ad", "1:{a}other=1")
	s.submitLines("SET d 2")
	s.expectSent("1:d=2")
	s.answerSent(0, "*2\r\n+a\r\n+d\r\n")
	s.expectReply("MGET a d", "*2")
}

func TestRepliesOfPartsAreMerged(t *testing.T) {
	largeArray := "*3\r\n" + strings.Repeat(fmt.Sprintf("$%d\r\n%s\r\n", rowformat.MaxValueBytes, strings.Repeat("v", rowformat.MaxValueBytes)), 3)
	for _, test := range []struct{ line, first, second, expected string }{
		{"EXISTS b a", ":1\r\n", ":1\r\n", ":2\r\n"},
		{"MGET b a", "*1\r\n$-1\r\n", string(operation.ReplyNoQuorum.Data), "-NOQUORUM"},
		{"MGET a b a b a b", largeArray, largeArray, "-ERR reply exceeds the limit"},
	} {
		s := newSlotScript(t)
		s.submitLines(test.line)
		for _, watch := range s.submissions {
			watch.done(replyOK)
		}
		s.submissions = nil
		s.runDeferredSteps()
		s.sent = s.submissions
		s.answerSent(0, test.first)
		s.answerSent(1, test.second)
		s.expectReply(test.line, test.expected)
	}
}

func TestOperationWaitsForKnownOwnerThenIsRefused(t *testing.T) {
	s := newSlotScript(t)
	s.mergeTable(moveKey("a", 7).Merge(moveKey("d", 7)))
	s.submitLines("SET a 1", "MGET a b", "SET d 2")
	s.expectSent()
	returned := moveKey("a", 1)
	returned[0].Version++
	s.mergeTable(returned)
	s.advanceHolds()
	s.expectSent("1:a=1", "[0:b]", "[1:a]")
	s.now += operation.RequestTimeout - operation.MinExecutionTime
	s.expireHolds()
	s.expectReply("SET d 2", "-NOQUORUM")
}
