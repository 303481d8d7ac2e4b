package replica

import (
	"testing"
	"time"
)

func TestRestartedReplicaIsStaleUntilAMajorityAnswers(t *testing.T) {
	const year = 365 * 24 * time.Hour
	a, b, c := startNodes(t, buildTestPlan(false))
	a.startReplica(a.site)
	exchangeMessages(a)
	requireCondition(t, a.GetStaleness(a.getClock()) > year, "the age of the restarted replica is unbounded")
	exchangeMessages(a, b, c)
	requireCondition(t, a.GetStaleness(a.getClock()) < time.Second, "the replica is current")
}

// The messages to site a take oneWayDelay, and its protocol clock is behind by as much.
func TestStalenessDoesNotDependOnProtocolClock(t *testing.T) {
	const oneWayDelay = 8 * time.Second
	a, b, c := startNodes(t, buildTestPlan(false))
	exchangeMessages(b, c)
	a.monotonic += oneWayDelay
	a.sendTo()
	stable := a.positions.stable
	b.sendTo(a)
	c.sendTo(a)
	requireCondition(t, stable.IsBefore(a.positions.stable), "site a advances")
	requireCondition(t, a.GetStaleness(a.getClock()) >= oneWayDelay-maxCurrentAge, "site a is as stale as the messages")
}

func TestReplicaIsStaleWhileAnEarlierWriteIsNotExecuted(t *testing.T) {
	a, b, c := startNodes(t, buildTestPlan(false))
	b.submitRequest(unloadedPayload)
	exchangeMessages(a, b, c)
	currentAt := a.progress.currentAt
	exchangeMessages(a, b, c)
	requireCondition(t, a.state.value == "" && a.progress.currentAt == currentAt, "site a ages while the write waits for its rows")
	a.state.hasLoadedRows = true
	exchangeMessages(a, b, c)
	requireCondition(t, a.progress.currentAt > currentAt, "site a is current")
}
