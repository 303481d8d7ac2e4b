package router

import (
	"testing"

	"github.com/vurelia/onetrip/internal/operation"
)

// scriptOrderPairs has commands of one slot that share no declared key.
var scriptOrderPairs = [][2]string{{"EVAL return 1 a 1", "SET {a}b 2"}, {"SET a 1", "EVAL return 1 {a}b 2"}}

func TestScriptKeepsOrderInItsSlotWhileTheSlotMoves(t *testing.T) {
	for _, lines := range scriptOrderPairs {
		for _, reply := range []operation.Reply{operation.NewExecutedReply([]byte("+OK\r\n")), operation.ReplyUnknown} {
			s := newSlotScript(t)
			s.submitLines(lines[0])
			s.mergeTable(moveKey("a", 0))
			s.submitLines(lines[1])
			s.expectSent("1:a=1")
			if s.sent[0].done(reply); reply.Outcome == operation.ReplyUnknown.Outcome {
				s.expectReply(lines[1], string(operation.ReplyBehindUnknown.Data))
				s.expectIdle()
			} else {
				s.expectSent("0:{a}b=2")
			}
		}
	}
}

func TestOperationOvertakenInTheSlotOfAScriptIsRefused(t *testing.T) {
	for _, lines := range scriptOrderPairs {
		s := newSlotScript(t)
		s.submitLines(lines[:]...)
		s.expectSent("1:a=1", "1:{a}b=2")
		s.refuseAsMoved(0)
		s.answerSent(1, "+OK\r\n")
		s.expectSent()
		s.expectReply(lines[0], string(operation.ReplyOvertaken.Data))
	}
}

func TestScriptStaysBehindMovedReadOfSeveralSlots(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a d", "EVAL return 1 {d}b 2")
	s.expectSent("1:ad", "1:{d}b=2")
	s.refuseAsMoved(0)
	s.returnSent(1)
	s.expectSent("[0:a]", "[1:d]", "1:{d}b=2")
}
