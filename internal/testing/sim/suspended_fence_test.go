package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRuleX14FenceWaitsOnlyForSuspendedProposalsOnItsSlots(t *testing.T) {
	p := startPartitionPair(t)
	p.blockKeys()
	n := p.own.GetNode(2)
	plan := n.GetStatus().Configuration.Plan
	plan.Ownership = new(*plan.Ownership)
	plan.Ownership.Revision++
	testutil.RequireNoError(t, n.replica.RequestSwitch(1, plan))
	p.runFor(5 * time.Second)
	for _, accessesSlots := range []bool{false, true} {
		mayAccessSlots := func([]byte) bool { return accessesSlots }
		settled := n.replica.SettleFence(mayAccessSlots)
		isSettled, isStalled := settled != nil && settled.Revision == plan.Ownership.Revision, n.replica.HasStalledProposal(mayAccessSlots)
		if isSettled == accessesSlots || isStalled != accessesSlots {
			t.Errorf("with accessesSlots=%t, isSettled is %t and isStalled is %t", accessesSlots, isSettled, isStalled)
		}
	}
}
