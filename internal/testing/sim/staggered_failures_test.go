package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// runStaggeredFailures crashes three of seven sites, gap apart, while all submit transactions across two partitions.
// It returns the counts of the outcomes at the other four.
func runStaggeredFailures(t *testing.T, gap time.Duration) map[replica.Outcome]int {
	t.Helper()
	const siteCount, interval, firstFailureTime, duration, keyCount = 7, 20 * time.Millisecond, time.Second, 4 * time.Second, 4
	failedSites := []knowledge.Site{0, 1, 6}
	p := NewPartitions(Options{RoundTrips: GetRingRoundTrips(siteCount), Limits: replica.NewLimits(5 * time.Millisecond), KeyCount: keyCount}, 2)
	for _, c := range p.Clusters {
		testutil.RequireNoError(t, c.Bootstrap(BuildPreset(synthesis.AdvanceClose, siteCount, c.GetSites())))
	}
	first := p.Clusters[0]
	testutil.RequireNoError(t, first.RunFor(2*time.Second))
	var operations []*Operation
	var crashed knowledge.SiteSet
	for step := range int(duration / interval) {
		for index, site := range failedSites {
			if !crashed.Has(site) && time.Duration(step)*interval >= firstFailureTime+time.Duration(index)*gap {
				crashed = crashed.With(site)
				for _, c := range p.Clusters {
					c.GetNode(site).Crash(false)
				}
			}
		}
		if site := knowledge.Site(step % siteCount); !crashed.Has(site) {
			pieces := p.Submit(site, 1, map[slotmap.PartitionID]Command{0: {Keys: []Key{Key(step % keyCount)}}, 1: {Keys: []Key{Key(step / 3 % keyCount)}}})
			if !knowledge.NewSiteSet(failedSites...).Has(site) {
				operations = append(operations, pieces[0])
			}
		}
		testutil.RequireNoError(t, first.RunFor(interval))
	}
	testutil.RequireNoError(t, first.RunFor(4*time.Second))
	outcomeCounts := map[replica.Outcome]int{}
	for _, operation := range operations {
		outcomeCounts[operation.Result.Outcome]++
	}
	return outcomeCounts
}

// Each failure comes just before the recovery from the previous one ends.
func TestStaggeredFailuresOfThreeSitesFailNoTransactionElsewhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, gap := range []time.Duration{680 * time.Millisecond, 600 * time.Millisecond} {
		if counts := runStaggeredFailures(t, gap); counts[replica.OutcomeNoQuorum]+counts[replica.OutcomeUnknown] > 0 {
			t.Errorf("with a gap of %v the outcomes are %v; expected neither OutcomeNoQuorum nor OutcomeUnknown", gap, counts)
		}
	}
}
