package router

import (
	"testing"

	"github.com/vurelia/onetrip/internal/operation"
)

func TestSnapshotOfOnePartitionFollowsThatOfAnEarlierRead(t *testing.T) {
	for _, later := range []struct{ line, watch, part string }{
		{"MGET a d", "1:ad?", "1:ad"}, {"MGET a {a}x", "1:a{a}x?", "1:a{a}x"}, {"SUNION a {a}x", "1:a{a}x?", "1:a{a}x"},
	} {
		s := newSlotScript(t)
		s.submitLines("MGET a b", later.line)
		s.expectSent("0:b?", "1:a?", later.watch)
		s.sent[1].done(replyOK)
		s.sent[2].done(replyOK)
		s.expectSent()
		s.sent[0].done(replyOK)
		s.expectSent("0:b", "1:a", later.part)
	}
}

func TestSnapshotFollowsThatOfAnEarlierReadThroughAReadOfOneKey(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a b", "GET a", "MGET a d")
	s.expectSent("0:b?", "1:a?", "1:a", "1:ad?")
	s.sent[1].done(replyOK)
	s.sent[3].done(replyOK)
	s.expectSent()
	s.sent[0].done(replyOK)
	s.expectSent("0:b", "1:a", "1:ad")
}

func TestFailedReadDelaysNoLaterSnapshot(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a b", "MGET a d")
	s.expectSent("0:b?", "1:a?", "1:ad?")
	s.sent[2].done(replyOK)
	s.expectSent()
	s.sent[0].done(operation.ReplyOverloaded)
	s.expectSent("1:ad")
	s.expectReply("MGET a b", "-OVERLOADED")
}

func TestSnapshotFollowsAnEarlierOperationOnOtherKeys(t *testing.T) {
	for earlier, sent := range map[string]string{"MGET a d": "1:ad", "MSETNX a 1 d 1": "1:ad=1", "EVAL_RO return 1 {a}x": "1:{a}x"} {
		s := newSlotScript(t)
		s.submitLines(earlier, "MGET a b")
		s.expectSent(sent, "0:b?", "1:a?")
		s.sent[1].done(replyOK)
		s.sent[2].done(replyOK)
		s.expectSent("1:a")
		s.answerSent(0, ":0\r\n")
		s.answerSent(3, "*1\r\n+preliminary\r\n")
		s.expectSent("0:b", "1:a")

		// The earlier operation has left the flow, so a further read needs no preliminary one.
		s.submitLines("EXISTS a b")
		s.answerWatches("0:b?", "1:a?")
		s.expectSent("0:b", "1:a")
		s.answerSent(4, "*1\r\n+b\r\n")
		s.answerSent(5, "*1\r\n+a\r\n")
		s.expectReply("MGET a b", "*2\r\n+a\r\n+b\r\n")
	}
}

func TestSnapshotFollowsAnEarlierTransactionOfAFlowInUse(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("GET {a}y", "MGET {a}y {b}y")
	s.expectSent("1:{a}y", "0:{b}y?", "1:{a}y?")
	s.sent[1].done(replyOK)
	s.sent[2].done(replyOK)
	s.expectSent("0:{b}y", "1:{a}y")
	s.submitLines("SUNION a b")
	s.expectSent("[0:bb]", "[1:aa]")
	s.submitLines("MGET a {b}x")
	s.answerWatches("0:{b}x?", "1:a?")
	s.expectSent("1:a")
}
