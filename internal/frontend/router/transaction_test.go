package router

import (
	"testing"

	"github.com/vurelia/onetrip/internal/operation"
)

var replyOK = operation.NewExecutedReply([]byte("+OK\r\n"))

func TestWriteOnSlotsOfOnePartitionIsOneRequest(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MSET a 1 d 1")
	if s.expectSent("1:ad=1"); s.sent[0].operation.Claims.CountSlots() != 2 {
		t.Errorf("claims %v, expected two slots", s.sent[0].operation.Claims)
	}
	s.refuseAsMoved(0)
	s.expectSent("[0:a=1]", "[1:d=1]")
}

func TestTransactionsArePipelinedInOrder(t *testing.T) {
	s := newSlotScript(t)
	for _, line := range []string{"SET a 1", "MSET a 2 b 2", "SET b 3", "MSET a 4 b 4"} {
		s.submitLines(line)
		s.runDeferredSteps()
	}
	s.expectSent("1:a=1", "[0:b=2]", "[1:a=2]", "0:b=3", "[0:b=4]", "[1:a=4]")
}

func TestReplyOfTransactionFollowsFromItsPieces(t *testing.T) {
	returned := operation.NewReturnedReply(operation.ReplyNoQuorum)
	for _, test := range []struct{ first, second, expected operation.Reply }{
		{replyOK, operation.ReplyUnknown, replyOK}, {operation.ReplyUnknown, replyOK, replyOK}, {operation.ReplyUnknown, operation.ReplyUnknown, operation.ReplyUnknown},
		{operation.ReplyUnknown, operation.ReplyOverloaded, operation.ReplyOverloaded}, {returned, operation.ReplyRestoring, operation.ReplyRestoring}, {returned, operation.ReplyUnknown, operation.ReplyNoQuorum},
	} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1")
		s.expectSent("[0:b=1]", "[1:a=1]")
		s.sent[0].done(test.first)
		s.expectSent()
		s.sent[1].done(test.second)
		s.expectSent()
		s.expectReply("MSET a 1 b 1", string(test.expected.Data))
		s.expectIdle()
	}
}

func TestReturnedTransactionIsSentAgainAsAWhole(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MSET a 1 b 1", "SET b 2")
	s.expectSent("[0:b=1]", "0:b=2", "[1:a=1]")
	s.returnSent(0)
	s.returnSent(1)
	s.expectSent()
	s.returnSent(2)
	s.expectSent("[0:b=1]", "0:b=2", "[1:a=1]")
	getID := func(index int) uint64 { return s.sent[index].operation.Participation.TransactionID }
	if getID(0) != getID(2) || getID(3) != getID(5) || getID(0) == getID(3) {
		t.Error("expected one ID for the pieces of a dispatch, and another for those of the next")
	}
}

func TestTransactionKeepsItsOrderWhileASlotMoves(t *testing.T) {
	for _, answerOrder := range [][]int{{0, 1, 2, 3, 4, 5}, {5, 4, 3, 2, 1, 0}, {2, 0, 5, 1, 4, 3}, {3, 4, 0, 1, 5, 2}} {
		s := newSlotScript(t)
		s.submitLines("MSET a 1 b 1", "SET b 2", "MSET b 3 d 3", "SET d 4")
		s.expectSent("[0:b=1]", "0:b=2", "[1:a=1]", "[0:b=3]", "[1:d=3]", "1:d=4")
		for _, index := range answerOrder {
			if s.expectSent(); index == 2 {
				s.refuseAsMoved(index)
			} else {
				s.returnSent(index)
			}
		}
		s.expectSent("0:ab=1", "0:b=2", "[0:b=3]", "[1:d=3]", "1:d=4")
		for _, resent := range s.sent[6:] {
			resent.done(replyOK)
		}
		s.expectReply("MSET a 1 b 1", "+OK")
		s.expectReply("MSET b 3 d 3", "+OK")
		s.expectIdle()
	}
}

func TestOvertakenTransactionIsRefused(t *testing.T) {
	for _, refusal := range []operation.Reply{operation.NewReturnedReply(operation.ReplyNoQuorum), operation.NewMovedReply(moveKey("a", 0))} {
		for _, answerOrder := range [][]int{{0, 1, 2}, {1, 0, 2}, {2, 0, 1}, {2, 1, 0}} {
			s := newSlotScript(t)
			s.submitLines("MSET a 1 b 1", "SET b 2")
			s.expectSent("[0:b=1]", "0:b=2", "[1:a=1]")
			for _, index := range answerOrder {
				s.sent[index].done([]operation.Reply{operation.NewReturnedReply(operation.ReplyNoQuorum), replyOK, refusal}[index])
				s.expectSent()
			}
			s.expectReply("MSET a 1 b 1", "-NOQUORUM")
			s.expectIdle()
		}
	}
}

func TestTransactionBehindUnknownWriteIsRefused(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1", "SET d 2")
	s.expectSent("1:a=1", "1:d=2")
	s.returnSent(1)
	s.submitLines("MSET a 3 b 3")
	s.sent[0].done(operation.ReplyUnknown)
	s.expectSent("1:d=2")
	s.expectReply("MSET a 3 b 3", string(operation.ReplyBehindUnknown.Data))
}

func TestReadOfSeveralPartitionsStartsAfterAllWatches(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a b")
	s.expectSent("0:b?", "1:a?")
	s.sent[0].done(replyOK)
	s.expectSent()
	s.sent[1].done(replyOK)
	s.expectSent("0:b", "1:a")
	s.answerSent(2, "*1\r\n+b\r\n")
	s.answerSent(3, "*1\r\n+a\r\n")
	s.expectReply("MGET a b", "*2\r\n+a\r\n+b\r\n")
	s.expectIdle()
}

func TestChangedReadOfSeveralPartitionsBecomesATransaction(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a b")
	s.answerWatches("0:b?", "1:a?")
	s.expectSent("0:b", "1:a")
	s.sent[2].done(operation.Reply{Reason: operation.ReasonChanged, Data: operation.ReplyChanged.Data})
	s.answerSent(3, "*1\r\n+old\r\n")
	s.expectSent("[0:b]", "[1:a]")
	s.answerSent(4, "*2\r\n+a\r\n+b\r\n")
	s.answerSent(5, "*2\r\n+a\r\n+b\r\n")
	s.expectReply("MGET a b", "*2\r\n+a\r\n+b\r\n")
	s.expectIdle()
}

func TestReadOfSeveralPartitionsIsNeverRepeatedAfterALaterCommand(t *testing.T) {
	for later, sent := range map[string]string{"SET a 1": "1:a=1", "EVAL return 1 {a}x 1": "1:{a}x=1"} {
		s := newSlotScript(t)
		s.submitLines("MGET a b", later)
		s.expectSent("0:b?", "1:a?", "[0:b]", "[1:a]", sent)
		s.sent[0].done(operation.ReplyChanged)
		s.expectSent()
		s.answerSent(2, "*2\r\n+a\r\n+b\r\n")
		s.expectReply("MGET a b", "*2\r\n+a\r\n+b\r\n")
	}
}

func TestLaterReadsAreRepeatedWithAReadOfSeveralPartitions(t *testing.T) {
	for _, hasChanged := range []bool{false, true} {
		s := newSlotScript(t)
		s.submitLines("EXISTS a b", "STRLEN a", "EXISTS b d")
		s.expectSent("0:b?", "1:a?", "1:a", "0:b?", "1:d?")
		for index := range s.sent {
			s.answerSent(index, ":1\r\n")
		}
		s.expectSent("0:b", "1:a", "0:b", "1:d")
		for index := 6; index < len(s.sent); index++ {
			s.answerSent(index, ":1\r\n")
		}
		if hasChanged {
			s.sent[5].done(operation.Reply{Reason: operation.ReasonChanged, Data: operation.ReplyChanged.Data})
			s.expectSent("[0:b]", "[1:a]", "1:a", "[0:b]", "[1:d]")
			continue
		}
		s.answerSent(5, ":1\r\n")
		s.expectSent()
		s.expectReply("STRLEN a", ":1")
		s.expectReply("EXISTS b d", ":2")
		s.expectIdle()
	}
}

func TestReadOfSeveralPartitionsIsRepeatedIfASlotMovesWhileItsWatchesStart(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a b d")
	s.expectSent("0:b?", "1:ad?")
	s.sent[1].done(replyOK)
	s.mergeTable(moveKey("a", 0))
	s.sent[0].done(replyOK)
	s.expectSent("[0:ab]", "[1:d]")
	s.answerSent(2, "*3\r\n+a\r\n+b\r\n+d\r\n")
	s.answerSent(3, "*3\r\n+a\r\n+b\r\n+d\r\n")
	s.expectReply("MGET a b d", "*3\r\n+a\r\n+b\r\n+d\r\n")
	s.expectIdle()
}

func TestOperationIsPipelinedUnlessItsFlowHasDrained(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("SET a 1", "SET d 2")
	s.expectSent("1:a=1", "1:d=2")
	s.returnSent(1)
	s.submitLines("SET a 3")
	s.sent[0].done(replyOK)
	s.expectSent("1:d=2", "1:a=3")
	for index, expected := range []bool{false, true, false, true} {
		if actual := s.sent[index].operation.IsPipelined; actual != expected {
			t.Errorf("IsPipelined of operation %d is %t, expected %t", index, actual, expected)
		}
	}
}
