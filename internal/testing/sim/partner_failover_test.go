package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The failed node's last messages reach only one peer, and its partition commits nothing until the seal.
func TestFailoverOfPartnerOnLongLinksRefusesNoCommandElsewhere(t *testing.T) {
	t.Parallel()
	const roundTrip, interval, stepCount, failureStep = 600 * time.Millisecond, 20 * time.Millisecond, 200, 50
	roundTrips := buildRoundTrips(3, func(int, int) time.Duration { return roundTrip })
	p := NewPartitions(Options{RoundTrips: roundTrips, Limits: replica.NewLimits(5 * time.Millisecond), KeyCount: 8}, 2)
	for _, c := range p.Clusters {
		testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.FastQuorum, 3, c.GetSites())))
	}
	own, partner := p.Clusters[0], p.Clusters[1]
	testutil.RequireNoError(t, own.RunFor(5*time.Second))
	var operations []*Operation
	for step := range stepCount {
		pieces := map[slotmap.PartitionID]Command{0: {Keys: []Key{0}}, 1: {Keys: []Key{0}}}
		switch {
		case step == failureStep-3:
			partner.StallLink(0, 2, time.Minute)
		case step == failureStep:
			partner.GetNode(0).Crash(false)
		case step < failureStep:
			p.Submit(0, 1, pieces)
		}
		site := knowledge.Site(1 + step%2)
		operations = append(operations, p.Submit(site, 1, pieces)[0], own.GetNode(site).Submit(Command{Keys: []Key{0}}))
		testutil.RequireNoError(t, own.RunFor(interval))
	}
	testutil.RequireNoError(t, own.RunFor(5*time.Second))
	outcomeCounts := map[replica.Outcome]int{}
	for _, operation := range operations {
		outcomeCounts[operation.Result.Outcome]++
	}
	if own.GetCounts()["Suspensions"] == 0 || outcomeCounts[replica.OutcomeExecuted]+outcomeCounts[replica.OutcomeOverloaded] != len(operations) {
		t.Errorf("the outcomes are %v after %d suspensions; expected some suspensions, and neither OutcomeNoQuorum nor OutcomeUnknown", outcomeCounts, own.GetCounts()["Suspensions"])
	}
	// The window of the key's pieces takes the failover for a backlog.
	knownissue.ExpectFailure(t, func() error {
		if outcomeCounts[replica.OutcomeExecuted] != len(operations) {
			return fmt.Errorf("the outcomes are %v; expected only OutcomeExecuted", outcomeCounts)
		}
		return nil
	})
}
