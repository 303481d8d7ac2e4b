package router

import (
	"testing"
	"time"
)

// The watches take watchDuration, and the parts then find their keys changed. No request waits for a route.
func TestRepeatedReadThatRunsOutOfTimeGetsOverloaded(t *testing.T) {
	startRepeat := func(watchDuration time.Duration) *slotScript {
		s := newSlotScript(t)
		s.submitLines("MGET a b")
		s.now += watchDuration
		s.answerWatches("0:b?", "1:a?")
		s.expectSent("0:b", "1:a")
		s.sent[2].done(ReplyChanged)
		return s
	}

	s := startRepeat(tickInterval)
	s.expectSent("[0:b]", "[1:a]")
	s.now = RequestTimeout - 2*tickInterval
	s.sent[4].done(ReplyOverloaded)
	s.expectReply("MGET a b", "-OVERLOADED")

	s = startRepeat(RequestTimeout - MinExecutionTime)
	s.expectSent()
	s.expectReply("MGET a b", "-OVERLOADED")
}
