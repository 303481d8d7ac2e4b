package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Site 0 sends 1,000 carts a second on the hot keys of three partitions. Site 4 writes the hot key of partition 0.
func TestRuleV10SlowPartnersCostOnlyThePathFromTheNearestHealthySite(t *testing.T) {
	const oneWayDelay, localDelay, slack = 20 * time.Millisecond, 4 * time.Millisecond, 25 * time.Millisecond
	const cartCount = 1800
	type replicaID struct {
		partition slotmap.PartitionID
		site      knowledge.Site
	}
	for name, test := range map[string]struct {
		slow     []replicaID
		isDown   bool
		hopCount time.Duration
	}{
		"no slow partner":                {nil, false, 0},
		"one partner":                    {[]replicaID{{1, 4}}, false, 1},
		"one partner that is down":       {[]replicaID{{1, 4}}, true, 1},
		"another partner at each site":   {[]replicaID{{1, 4}, {2, 3}, {1, 2}, {2, 1}}, false, 2},
		"one partner at the nearest two": {[]replicaID{{1, 4}, {1, 3}}, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			testutil.SkipIfShort(t)
			t.Parallel()
			roundTrips := buildRoundTrips(5, func(from, to int) time.Duration { return 2 * oneWayDelay * time.Duration(min(from-to, 2)) })
			p := startSeparablePartitionsOn(t, 3, roundTrips)
			p.SiteLink.Delay = localDelay
			for _, slow := range test.slow {
				if p.Clusters[slow.partition].partnerMessageLags[slow.site] = 300 * time.Millisecond; test.isDown {
					p.Clusters[slow.partition].GetNode(slow.site).Crash(false)
					p.runFor(2 * time.Second)
				}
			}
			var writes []*Operation
			for index := range cartCount {
				first := slotmap.PartitionID(index % 3)
				if p.submitCart(0, 0, 0, first, (first+1)%3); index%10 == 0 {
					writes = append(writes, p.own.GetNode(4).Submit(Command{Keys: []Key{0}}))
				}
				p.runFor(time.Millisecond)
			}
			p.runFor(500 * time.Millisecond)
			var slowest time.Duration
			for _, write := range writes[len(writes)/4:] { // The subscriptions have started, and must be renewed.
				if slowest = max(slowest, write.Latency); !write.IsAcknowledged() {
					t.Fatalf("%v has the outcome %d, expected it to execute", write, write.Result.Outcome)
				}
			}
			counts := p.own.GetCounts()
			t.Logf("the slowest write takes %v, with %d relayed inputs and %d queries", slowest, counts["RelayedInputs"], counts["InputQueries"])
			if limit := (4+test.hopCount)*oneWayDelay + slack; slowest > limit {
				t.Errorf("the slowest write takes %v, expected at most %v", slowest, limit)
			}
			if limit := counts["ExecutedPieces"] / 20; test.slow == nil && counts["RelayedInputs"]+counts["InputQueries"] > limit {
				t.Errorf("expected at most %d relayed inputs and queries", limit)
			}
		})
	}
}

// Site 0 gets the reports of partition 1 from a peer. They say nothing about partition 2, which has not decided an ancestor of the later cart.
func TestRuleV10RelayedReportCoversOnlyItsPartition(t *testing.T) {
	p := startSeparablePartitions(t, 3)
	p.partner.GetNode(0).Crash(false)
	p.runFor(2 * time.Second)
	third := p.Clusters[2]
	third.SetCut(third.GetSites(), third.GetSites(), true)
	p.submitCart(0, 0, 0, 0, 2)
	p.runFor(100 * time.Millisecond) // The offsets of the sites differ by less.
	later := p.submitCart(2, 0, 0, 0, 1)
	for range 30 { // Their messages carry the reports.
		p.submitCart(2, 0, 1, 0, 1)
		p.runFor(20 * time.Millisecond)
	}
	if relayedCount := p.own.GetNode(0).GetStatus().Counters.RelayedInputs; relayedCount == 0 || later[1].HasTakenEffect() {
		t.Errorf("site 0 has %d relayed inputs, and the later cart has HasTakenEffect=%t; expected some and false", relayedCount, later[1].HasTakenEffect())
	}
	third.Heal(third.GetSites())
	p.partner.GetNode(0).Start()
	testutil.RequireNoError(t, p.CheckConvergence())
}
