package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The partner's links stall, so the first transaction keeps the first epoch from becoming stable.
func TestRuleX1OfferFollowsADecidedEpochOnlyAboveItsProposals(t *testing.T) {
	for name, skew := range map[string]time.Duration{"exact clocks": 0, "a write from a clock that is ahead": 800 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			p := startPartitionPair(t, func(limits *replica.Limits, plan *replica.Plan) {
				limits.SwitchRounds, limits.StallRounds, limits.SilenceTimeout, plan.Scheme.CloseSlack = 0, 10, time.Second, time.Second
			})
			for from := range p.partner.GetSites().All() {
				for to := range p.partner.GetSites().Without(from).All() {
					p.partner.StallLink(from, to, 900*time.Millisecond)
				}
			}
			p.submitTransfer(0)
			p.waitForIssue()
			ahead := p.own.GetNode(2)
			ahead.ClockSkew = skew
			ahead.Submit(Command{Keys: []Key{0}})
			p.runFor(10 * time.Millisecond)
			ahead.ClockSkew = 0
			n := p.own.GetNode(0)
			n.RequestSwitch(n.GetStatus().Configuration.Plan)
			p.runFor(500 * time.Millisecond)
			before := n.GetStatus()
			if before.Configuration.Epoch != 2 || before.Stable.Epoch != 1 {
				t.Fatalf("epoch %d is the latest, and %v stable; expected 2, and a position in epoch 1", before.Configuration.Epoch, before.Stable)
			}
			command := Command{Session: 2, Keys: []Key{1}}
			p.Submit(0, 2, map[slotmap.PartitionID]Command{0: command, 1: command})
			p.runFor(100 * time.Millisecond)
			if isIssued := n.GetStatus().Counters.Proposals > before.Counters.Proposals; isIssued != (skew == 0) {
				t.Errorf("isIssued is %t after 100 ms; expected %t", isIssued, skew == 0)
			}
			testutil.RequireNoError(t, p.CheckConvergence())
		})
	}
}
