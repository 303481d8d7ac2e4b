package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/operation"
)

// The watches take watchDuration, and the parts then find their keys changed. No request waits for a route.
func TestRepeatedReadThatRunsOutOfTimeGetsOverloaded(t *testing.T) {
	startRepeat := func(watchDuration time.Duration) *slotScript {
		s := newSlotScript(t)
		s.submitLines("MGET a b")
		s.now += watchDuration
		s.answerWatches("0:b?", "1:a?")
		s.expectSent("0:b", "1:a")
		s.sent[2].done(operation.ReplyChanged)
		return s
	}

	s := startRepeat(tickInterval)
	s.expectSent("[0:b]", "[1:a]")
	s.now = operation.RequestTimeout - 2*tickInterval
	s.sent[4].done(operation.ReplyOverloaded)
	s.expectReply("MGET a b", "-OVERLOADED")

	s = startRepeat(operation.RequestTimeout - operation.MinExecutionTime)
	s.expectSent()
	s.expectReply("MGET a b", "-OVERLOADED")
}

// MSETNX is unanswered, so the read would need a preliminary read at the former owner of "a". Each request there is refused as moved.
func TestSlotMoveBeforePreliminaryReadRefusesNoRead(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MSETNX d 1 {d}x 1", "EXISTS a d b")
	s.expectSent("1:d{d}x=1", "0:b?", "1:ad?")
	s.sent[2].done(replyOK)
	s.mergeTable(moveKey("a", 0))
	s.sent[1].done(replyOK)
	s.runDeferredSteps()
	for index := 0; index < len(s.submissions); index++ {
		if next := s.submissions[index]; s.table.Supersedes(next.operation.Claims) {
			next.done(operation.NewMovedReply(s.table))
		} else {
			next.done(operation.NewExecutedReply([]byte(":3\r\n")))
		}
	}
	s.expectReply("EXISTS a d b", ":3")
}
