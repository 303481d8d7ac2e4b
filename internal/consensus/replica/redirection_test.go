package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/peerdelay"
)

// startLaggingVoter returns nodes of which b has a decided write left, and executes nothing.
func startLaggingVoter(t *testing.T) (a, b, c *testNode) {
	a, b, c = startNodes(t, buildTestPlan(false))
	b.useLongRowMachine().isStoreFull = true
	a.submitRequest("x")
	exchangeMessages(a, b, c)
	return a, b, c
}

func TestLaggingVoterSealsNoDecidedEpoch(t *testing.T) {
	a, b, c := startLaggingVoter(t)
	next := a.buildNextConfiguration()
	next.SwitchTime = 0
	a.addConfiguration(next)
	for end := b.monotonic + 10*b.getStallTimeout(); b.monotonic < end; {
		exchangeMessages(a, b, c)
	}
	requireCondition(t, b.positions.stable.Epoch == 1 && a.positions.stable.Epoch == 2, "only the lagging voter is in the first epoch")
	requireCondition(t, b.counters.Ballots == 0, "it starts no ballot")
}

func TestBacklogRedirectsClientsAndKeepsTheVote(t *testing.T) {
	a, b, c := startLaggingVoter(t)
	b.ShareBacklogDelay(time.Second, false)
	for end := b.monotonic + 2*slowWindowCount*peerdelay.Window; b.monotonic < end; {
		exchangeMessages(a, b, c)
	}
	requireCondition(t, b.IsPaused() && b.IsRedirecting() && a.getRedirectingSites().Has(b.site), "the lagging replica redirects")
	requireCondition(t, a.epochs.getLatestNumber() == 1, "the epoch continues")
}

func TestReplicaIsReadyBeforeItHasExecutedASmallBacklog(t *testing.T) {
	const payloadBytes, writeCount = 1000, 200
	a, b, c := startLaggingVoter(t)
	for range writeCount {
		a.submitRequest(strings.Repeat("x", payloadBytes))
	}
	exchangeMessages(a, b, c)
	requireCondition(t, b.IsPaused() && b.isReady(), "the replica is ready while it executes")
	b.SetRetainedBytes(payloadBytes * writeCount)
	requireCondition(t, !b.isReady(), "it is not ready with a backlog that would make it a learner")
}
