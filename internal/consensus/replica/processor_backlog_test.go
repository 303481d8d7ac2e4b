package replica

import (
	"testing"
	"time"
)

// The write has clientTimeout left, which is less than twice the lag.
func TestWriteStartsOnlyOnceTheProcessorBacklogLeavesTime(t *testing.T) {
	const lag = clientTimeout/2 + 100*time.Millisecond
	for name, backlogDelay := range map[string]time.Duration{"busy processor": lag, "wait for other sites": 0} {
		t.Run(name, func(t *testing.T) {
			a, b, c := startNodes(t, buildTestPlan(false))
			a.network.timestamp = a.network.timestamp.Add(lag)
			a.ShareBacklogDelay(backlogDelay, false)
			initialCount := a.counters.Proposals
			result := a.submitClientRequest("x")
			a.sendTo()
			if isProposed := a.counters.Proposals > initialCount; isProposed != (backlogDelay == 0) {
				t.Errorf("with a lag of %v and a backlog delay of %v, isProposed is %t", lag, backlogDelay, isProposed)
			}
			exchangeMessages(a, b, c)
			requireCondition(t, result.Outcome == OutcomeExecuted && string(result.Reply) == "x", "x executes once the replica has caught up")
		})
	}
}
