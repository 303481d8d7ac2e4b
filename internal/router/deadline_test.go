package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
)

func TestTimeSpentBeforeSubmissionCountsTowardsTheDeadline(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].isSilent, s.timeout = true, MinExecutionTime+2*tickInterval
	s.expectOutcome(s.submitOperation(s.nodes[1], 1, command.KindWrite, 1), ReplyUnknown.Data, s.timeout+tickInterval, 1)
	s.timeout = MinExecutionTime
	s.expectOutcome(s.submitWrite(2), ReplyOverloaded.Data, simulatedStep)
}

func TestForwardedRequestIsRefusedAfterSpendingItsTimeOnTheLink(t *testing.T) {
	s := newSimulation(t)
	s.killNode(s.nodes[1])
	s.startNode(s.nodes[1]) // The two clocks now differ.
	s.runFor(time.Second)
	s.timeout = MinExecutionTime + 2*tickInterval
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 1)
	s.nodes[1].inbound[0].isStalled = true
	delayed := s.submitWrite(1)
	s.runFor(2 * tickInterval)
	s.nodes[1].inbound[0].isStalled = false
	s.expectOutcome(delayed, ReplyOverloaded.Data, time.Second)
}

// A suspend stops the monotonic clock, and a short one keeps the connections.
func TestForwardedRequestRunsAfterSuspendOfEitherNode(t *testing.T) {
	const suspendDuration = 3 * time.Second
	for id := range 2 {
		s := newSimulation(t)
		suspended := s.nodes[id]
		suspended.isPaused = true
		s.runFor(suspendDuration)
		suspended.isPaused, suspended.startTime = false, suspended.startTime+suspendDuration
		s.runFor(time.Second)
		s.expectOutcome(s.submitWrite(1), nil, time.Second, 1)
		s.timeout = MinExecutionTime + forwardingAllowance
		s.expectOutcome(s.submitWrite(1), nil, time.Second, 1)
	}
}
