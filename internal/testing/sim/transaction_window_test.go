package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Under early votes, the frontier covers a piece half a round trip before its decision. That wait is no backlog of its key.
func TestUndecidedPiecesAreNoBacklogOfTheirKey(t *testing.T) {
	t.Parallel()
	err := submitBurstAtDistantSite(t, false)
	knownissue.ExpectFailure(t, func() error { return err })
}

func TestUndecidedSeparablePiecesAreNoBacklogOfTheirKey(t *testing.T) {
	t.Parallel()
	testutil.RequireNoError(t, submitBurstAtDistantSite(t, true))
}

// submitBurstAtDistantSite returns an error unless all transactions execute.
func submitBurstAtDistantSite(t *testing.T, usesVerdicts bool) error {
	const roundTrip, interval, transactionCount = 320 * time.Millisecond, 2 * time.Millisecond, 200
	roundTrips := buildRoundTrips(3, func(int, int) time.Duration { return roundTrip })
	p := NewPartitions(Options{RoundTrips: roundTrips, Limits: replica.NewLimits(2 * time.Millisecond), KeyCount: 1}, 2)
	for _, c := range p.Clusters {
		testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.Leaderless, 3, c.GetSites())))
	}
	first := p.Clusters[0]
	p.SiteLink, p.UsesVerdicts = Link{Delay: 100 * time.Microsecond}, usesVerdicts
	testutil.RequireNoError(t, first.RunFor(3*time.Second))
	var operations []*Operation
	for range transactionCount {
		operations = append(operations, p.Submit(0, 1, map[slotmap.PartitionID]Command{0: {Keys: []Key{0}}, 1: {Keys: []Key{0}}})[0])
		testutil.RequireNoError(t, first.RunFor(interval))
	}
	testutil.RequireNoError(t, first.RunFor(3*time.Second))
	outcomeCounts := map[replica.Outcome]int{}
	for _, operation := range operations {
		outcomeCounts[operation.Result.Outcome]++
	}
	testutil.RequireNoError(t, p.CheckConvergence())
	if outcomeCounts[replica.OutcomeExecuted] != transactionCount {
		return fmt.Errorf("the outcomes are %v; expected %d times OutcomeExecuted", outcomeCounts, transactionCount)
	}
	return nil
}
