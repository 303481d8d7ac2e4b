package replica

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

func TestBacklogAdvancesAllStreamsTogether(t *testing.T) {
	const proposalCount, payloadBytes, proposalsPerMessage, interval = 1000, 100, 50, 10 * time.Millisecond
	a, _, _ := startNodes(t, buildTestPlan(false))
	e := a.epochs.getLatest()
	main, retry := e.getStream(a.site, mainLane), e.getStream(a.site, retryLane)
	for index := range time.Duration(proposalCount) {
		for _, s := range []*stream{main, retry} {
			a.epochs.appendProposal(s, &proposal{timestamp: a.network.timestamp.Add(index * interval), payload: make([]byte, payloadBytes), state: stateExecuted}, 0)
		}
	}
	a.epochs.archiveProposals(e.getEnd(), nil)
	var sent cursor
	var received [maxStreams]sequence
	for range 3 * proposalCount / proposalsPerMessage { // Vote log entries take some of the budget.
		k := collector{data: &data{}, budget: proposalsPerMessage * payloadBytes, receiver: &peer{}, isForNonVoter: true}
		k.collectRuns(e, &sent, knowledge.NewSiteSet(a.site))
		for _, run := range k.data.proposalRuns {
			requireCondition(t, run.first.sequence == received[run.first.stream]+1, "each run continues its stream")
			received[run.first.stream] += sequence(len(run.proposals))
		}
		if skew := (time.Duration(received[main.id]) - time.Duration(received[retry.id])) * interval; skew.Abs() > backlogRunDuration+interval {
			t.Fatalf("the main lane is %v ahead of the retry lane; expected at most %v", skew, backlogRunDuration+interval)
		}
	}
	requireCondition(t, received[main.id] == proposalCount && received[retry.id] == proposalCount, "the messages carry every proposal")
}
