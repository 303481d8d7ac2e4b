package replica

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

// The replica restarts with an empty store, so the result does not depend on the time of a store flush.
func TestExecuteLogReportsLeaseWaitBeforeLaterWrites(t *testing.T) {
	const leaseDuration = 20 * flushInterval
	plan := buildTestPlan(false)
	plan.Scheme.Leases = scheme.Leases{MaxClockError: time.Millisecond, Duration: leaseDuration}
	a, b, c := startNodes(t, plan)
	for range 10 { // No site has Options.MaxClockError, so the coordinator ends the leased epoch.
		passCloseDeadline(a, b, c)
	}
	requireCondition(t, a.positions.frontier.Epoch == 2, "the frontier has left the leased epoch 1")
	a.submitRequest("x")
	passCloseDeadline(a, b, c)
	passCloseDeadline(a, b, c)
	a.requireValue("x")

	a.startReplica(a.site)
	leaseWaitEnd := a.ExecuteLog(Clock{})
	a.requireValue("")
	if leaseWaitEnd < leaseDuration {
		t.Fatalf("ExecuteLog returns leaseWaitEnd %v; expected at least the lease duration %v", leaseWaitEnd, leaseDuration)
	}
	leaseWaitEnd = a.ExecuteLog(Clock{Monotonic: leaseWaitEnd})
	a.requireValue("x")
	requireCondition(t, leaseWaitEnd == 0 && a.state.checkpoint.Position.Epoch == 2, "the second call checkpoints epoch 2 and returns zero")
}
