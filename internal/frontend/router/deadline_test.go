package router

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
)

func TestTimeSpentBeforeSubmissionCountsTowardsTheDeadline(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].isSilent, s.timeout = true, operation.MinExecutionTime+2*tickInterval
	s.expectOutcome(s.submitOperation(s.nodes[1], 1, command.KindWrite, 1), operation.ReplyUnknown.Data, s.timeout+tickInterval, 1)
	s.timeout = operation.MinExecutionTime
	s.expectOutcome(s.submitWrite(2), operation.ReplyOverloaded.Data, simulatedStep)
}

func TestForwardedRequestIsRefusedAfterSpendingItsTimeOnTheLink(t *testing.T) {
	s := newSimulation(t)
	s.killNode(s.nodes[1])
	s.startNode(s.nodes[1]) // The two clocks now differ.
	s.runFor(time.Second)
	s.timeout = operation.MinExecutionTime + 2*tickInterval
	s.expectOutcome(s.submitWrite(1), nil, time.Second, 1)
	s.nodes[1].inbound[0].isStalled = true
	delayed := s.submitWrite(1)
	s.runFor(2 * tickInterval)
	s.nodes[1].inbound[0].isStalled = false
	s.expectOutcome(delayed, operation.ReplyOverloaded.Data, time.Second)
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
		s.timeout = operation.MinExecutionTime + forwardingAllowance
		s.expectOutcome(s.submitWrite(1), nil, time.Second, 1)
	}
}

func TestPartsOfSplitReadKeepItsDeadlineBehindNewerRequests(t *testing.T) {
	s := newSlotScript(t)
	s.submitLines("MGET a d")
	s.now = time.Second
	s.submitLines("GET {d}other")
	s.expectSent("1:ad", "1:{d}other")
	s.refuseAsMoved(0)
	s.expectSent("[0:a]", "[1:d]")
	s.now = operation.RequestTimeout
	s.runTick()
	s.expectReply("MGET a d", "-NOQUORUM")
	s.answerSent(1, "+other\r\n")
	s.expectReply("GET {d}other", "+other")
}

func TestMovedRequestExpiresBehindNewerWaitingRequest(t *testing.T) {
	s := newSlotScript(t)
	s.ownSiteRoutes[0] = route{}
	s.submitLines("SET a 1")
	s.now = noRouteTimeout / 2
	s.submitLines("SET b 2")
	s.expectSent("1:a=1")
	s.refuseAsMoved(0)
	s.submitLines("SET b 3")
	s.now = noRouteTimeout
	s.runTick()
	s.expectReply("SET a 1", "-NOQUORUM")
	s.ownSiteRoutes[0].local = &echoLocal{}
	s.runTick()
	s.expectSent("0:b=2", "0:b=3")
}

func TestRequestExpiresBehindOneWithALaterDeadline(t *testing.T) {
	s := newSimulation(t)
	s.nodes[1].isSilent = true
	s.submitOperation(s.nodes[1], 1, command.KindWrite, 1)
	s.timeout = operation.MinExecutionTime + 2*tickInterval
	s.expectOutcome(s.submitOperation(s.nodes[1], 1, command.KindWrite, 1), operation.ReplyUnknown.Data, s.timeout+tickInterval, 1)
}
