//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestRestartedCoordinatorPlansDespiteAnUnmeasuredLink(t *testing.T) {
	runBootstrappedProcedure(t, 5, 1, func(t *testing.T, p procedure) {
		testutil.RequireNoError(t, p.Sites[0][0].GetAdminClient().SetScheme(t.Context(), "fixed-quorum"))
		time.Sleep(settlingDuration)
		for _, m := range p.ListMachines() {
			m.Kill()
		}
		p.ChangeLinks(func(from, to int) bool { return from+to == 1 }, func(link *simnet.Condition) { link.IsCut = true })
		running := p.ListMachines(0, 1, 2, 3) // The absence of site 4 forces the fallback.
		for _, m := range running {
			m.Start()
		}
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), running...))
		p.waitForSuccess(func(ctx context.Context) error {
			status, err := running[2].GetAdminClient().GetStatus(ctx)
			if err == nil && status.Partitions[0].IsFallback {
				err = fmt.Errorf("epoch %d has the fallback scheme", status.Partitions[0].Epoch)
			}
			return err
		})
	})
}
