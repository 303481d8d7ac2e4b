package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Partition 0 waits for partition 1, whose piece follows one that waits for partition 2. That one executes nothing, and later loses its majority.
func TestRuleX14RefusalSaysWhetherAPartnerLacksAMajority(t *testing.T) {
	p := startSeparablePartitions(t, 3)
	third := p.Clusters[2]
	setStalled := func(isStalled bool) {
		for _, n := range third.nodes {
			n.IsStoreStalled = isStalled
		}
	}
	requireRefusals := func(expected replica.Outcome) {
		t.Helper()
		for _, c := range p.Clusters[:2] {
			p.requireOutcome(c.GetNode(0).Submit(Command{Keys: []Key{0}}), expected, 10*time.Millisecond)
		}
	}
	setStalled(true)
	p.submitCart(0, 0, 0, 1, 2)
	p.runFor(10 * time.Millisecond)
	p.Submit(0, 2, map[slotmap.PartitionID]Command{0: {Keys: []Key{0}}, 1: {Keys: []Key{0}}}) // It has no early verdict.
	for range 4 {
		p.runFor(2 * time.Second)
		requireRefusals(replica.OutcomeOverloaded)
	}
	third.SetCut(third.GetSites(), third.GetSites(), true)
	p.runFor(4 * time.Second)
	requireRefusals(replica.OutcomeNoQuorum)
	setStalled(false)
	third.Heal(third.GetSites())
	testutil.RequireNoError(t, p.CheckConvergence())
}
