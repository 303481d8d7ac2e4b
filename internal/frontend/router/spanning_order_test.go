package router

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

func TestDependentReadThatAMoveDividesRunsAsATransaction(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("EXISTS b d", "EXISTS a d", "EXISTS d b")
	s.answerWatches("0:b?", "1:d?", "1:ad?", "0:b?", "1:d?")
	s.expectSent("0:b", "1:d", "1:ad", "0:b", "1:d")
	s.answerSent(6, ":1\r\n")
	s.returnSent(9)
	s.refuseAsMoved(7)

	// The three reads are unfinished, so each runs again before a write of their common key.
	s.expectSent("[0:b]", "[1:d]", "[0:a]", "[1:d]", "[0:b]", "[1:d]")
	s.submitLines("SET d 1")
	s.expectSent("1:d=1")
}

func TestReplyToDividedDependentReadIsMergedInsideTheCore(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("EXISTS b d", "EXISTS a d")
	s.answerWatches("0:b?", "1:d?", "1:ad?")
	s.expectSent("0:b", "1:d", "1:ad")
	s.answerSent(3, ":1\r\n")
	s.returnSent(4)
	s.refuseAsMoved(5)
	s.runDeferredSteps()
	for index := 0; index < len(s.submissions); index++ {
		s.submissions[index].done(operation.NewExecutedReply([]byte(":2\r\n")))
		s.runDeferredSteps()
	}
	// A completion runs without the router's lock, so it must find nothing left to change.
	if len(s.spanningReads) > 0 || len(s.completions) != 2 {
		t.Fatalf("%d sessions have unfinished reads and %d replies are due, expected 0 and 2", len(s.spanningReads), len(s.completions))
	}
	s.expectReply("EXISTS a d", ":2")
}

func TestRepeatedReadThatAMoveHasDividedPrecedesTheLaterWrite(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("EXISTS b d", "EXISTS a d")
	s.expectSent("0:b?", "1:d?", "1:ad?")
	s.answerSent(1, "+OK\r\n")
	s.answerSent(2, "+OK\r\n")
	s.mergeTable(moveKey("a", 0))
	s.submitLines("SET d 1")
	s.expectSent("[0:b]", "[1:d]", "[0:a]", "[1:d]", "1:d=1")
}

func TestDependentReadWithAStoredReplyIsRepeatedBeforeTheLaterWrite(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("EXISTS b d", "EXISTS a d")
	s.answerWatches("0:b?", "1:d?", "1:ad?")
	s.expectSent("0:b", "1:d", "1:ad")
	s.answerSent(4, ":1\r\n")
	s.answerSent(5, ":2\r\n")
	s.mergeTable(moveKey("a", 0))
	s.submitLines("SET d 1")
	s.expectSent("[0:b]", "[1:d]", "[0:a]", "[1:d]", "1:d=1")
}

func TestReadThatAMoveDividesPrecedesLaterReadsOfItsKeys(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("EXISTS a d", "EXISTS b d")
	s.expectSent("1:ad", "0:b?", "1:d?")
	s.answerSent(2, "+OK\r\n")
	s.refuseAsMoved(0)
	s.expectSent("[0:a]", "[1:d]")
	s.answerSent(1, "+OK\r\n")
	s.expectSent("1:d")
	s.answerSent(5, ":1\r\n")
	s.expectSent("0:b", "1:d")
}

func TestReadBeforeALostPieceIsNotSentAgain(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("GET a", "GET d", "MGET a b", "SET b 1")
	s.expectSent("1:a", "1:d", "0:b?", "1:a?", "[0:b]", "0:b=1", "[1:a]")
	s.answerSent(3, "+OK\r\n")
	s.recoverFlow(s.flows[flowKey{operation.Session{Number: 1}, 1}], 1)
	s.expectSent("1:d")
	s.answerSent(4, "*2\r\n+a\r\n+b\r\n")
	s.expectReply("MGET a b", "*2")
	s.expectReply("GET a", "-NOQUORUM")
}

// forwardLines submits the operations of partition 1 that another node sends for lines, and records the replies under their indexes.
func (s *slotScript) forwardLines(lines ...string) *flow {
	sender := newSlotScript(s.t)
	sender.submitLines(lines...)
	sender.runDeferredSteps()
	index := 0
	for _, sent := range sender.submissions {
		if name := fmt.Sprint(index); sent.operation.Partition == 1 && sent.operation.Kind != command.KindStaleRead {
			s.submitOperation(operation.Session{Number: 1}, sent.operation, requester{link: s.getLink(1), receiveReply: func(reply operation.Reply) { s.replies[name] = string(reply.Data) }})
			index++
		}
	}
	return s.flows[flowKey{operation.Session{Number: 1}, 1}]
}

func TestForwardedReadBeforeALostPieceIsNotSentAgain(t *testing.T) {
	s := newSlotScript(t)
	f := s.forwardLines("GET a", "GET d", "MGET a b", "SET b 1")
	s.expectSent("1:a", "1:d", "[1:a]")
	s.recoverFlow(f, 1)
	s.expectSent("1:d")
	s.expectReply("0", "-NOQUORUM")
	s.expectReply("2", "-NOQUORUM") // The sender may hold an earlier read that was returned.
}

func TestForwardedReadBeforeARefusedPieceIsNotSentAgain(t *testing.T) {
	s := newSlotScript(t)
	f := s.forwardLines("GET a", "MGET a b", "SET b 1")
	s.expectSent("1:a", "[1:a]")
	s.sent[1].done(operation.ReplyNoQuorum)
	s.recoverFlow(f, 1)
	s.expectSent()
	s.expectReply("0", "-NOQUORUM")
}
