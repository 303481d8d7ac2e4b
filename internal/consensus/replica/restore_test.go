package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestClientsWaitUntilEveryRestoringEpochIsFinished(t *testing.T) {
	for _, test := range []struct {
		phases      []slotmap.RestorePhase // from epoch 1
		stableEpoch order.Epoch
		expected    ClaimStatus
	}{
		{nil, 0, ClaimValid},
		{[]slotmap.RestorePhase{0, 0}, 1, ClaimValid},
		{[]slotmap.RestorePhase{0, 1}, 1, ClaimRestoring},
		{[]slotmap.RestorePhase{0, 1, 2}, 1, ClaimPending},
		{[]slotmap.RestorePhase{0, 1, 2}, 2, ClaimPending},
		{[]slotmap.RestorePhase{0, 1, 2}, 3, ClaimValid},
	} {
		var r Replica
		r.positions.stable.Epoch = test.stableEpoch
		for index, phase := range test.phases {
			plan := Plan{Ownership: &slotmap.Ownership{RestorePhase: phase}}
			r.epochs.retained = append(r.epochs.retained, &epoch{number: order.Epoch(index + 1), configuration: &Configuration{Plan: plan}})
		}
		if actual := r.CheckRestore(); actual != test.expected {
			t.Errorf("%+v: CheckRestore returned %d", test, actual)
		}
	}
}
