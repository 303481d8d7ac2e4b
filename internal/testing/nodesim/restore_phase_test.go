//go:build linux

package nodesim

import (
	"context"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRestorePhaseOutlivesOriginalPartitions(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		raisePhase := func(machine *Machine, phase slotmap.RestorePhase) (raised slotmap.RestorePhase) {
			p.waitForSuccess(func(ctx context.Context) (err error) {
				raised, err = machine.GetAdminClient().RaiseRestorePhase(ctx, phase)
				return err
			})
			return raised
		}
		originals := p.ListMachines()
		raisePhase(originals[0], 2)
		for _, added := range []*Machine{p.AddMachine(0), p.AddMachine(1), p.AddMachine(2)} {
			added.Start()
		}
		testutil.RequireNoError(t, p.Reconfigure(t.Context()))
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), originals...))
		if raised := raisePhase(p.Sites[0][0], 1); raised != 2 {
			t.Errorf("a request for phase 1 left the cluster at phase %d, expected 2", raised)
		}
	})
}
