package cli

import (
	"context"
	"errors"
	"syscall"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSafeToStopReportsTheMargin(t *testing.T) {
	d := startDeployment(t)
	ask := func(arguments ...string) []string {
		return append([]string{"safe-to-stop", "--address", d.getAdminAddress(0)}, arguments...)
	}
	d.expectOutput(0, "Without tokyo-0", ask("--wait", "1m")...)
	d.expectOutput(0, `"margin": 0`, ask("--wait", "1m", "--json", "milan-0")...)
	d.expectOutput(1, "caught-up voters, and needs 3", ask("--min-margin", "1")...)
	d.expectOutput(1, "the margin cannot reach 1: it is 0", ask("--min-margin", "1", "--wait", "1h")...)
	d.expectOutput(1, "not safe to stop milan-0, oregon-0", ask("milan-0", "oregon-0")...)
	d.expectOutput(1, `"paris-0"`, ask("--wait", "1m", "paris-0")...)

	d.stopNodes(2)
	d.expectOutput(1, "oregon-0 did not answer", ask()...)
	d.expectOutput(0, "safe to stop", ask("--wait", "1m", "oregon-0")...)
	d.startNodes(2)
	d.expectOutput(0, "safe to stop", ask("--wait", "1m")...)
}

func TestReadinessFailsWhileTheNodeStillServesAndSecondSignalEndsIt(t *testing.T) {
	d := newDeployment(t)
	d.writeConfiguration("name = \"shop\"\ndrain_delay = \"1m\"")
	d.bootstrapCluster()
	for _, command := range d.processes {
		testutil.RequireNoError(d.t, command.Process.Signal(syscall.SIGTERM))
	}
	for index := range d.processes {
		d.waitUntil(func(ctx context.Context) error {
			if d.getAdmin(index).CheckReadiness(ctx) == nil {
				return errors.New("the node is ready")
			}
			return d.getAdmin(index).CheckHealth(ctx)
		})
	}
	d.storeSeat(0)
	d.expectOutput(1, "milan-0 is stopping", "safe-to-stop", "--address", d.getAdminAddress(0))
	for index, command := range d.processes {
		testutil.RequireNoError(d.t, command.Process.Signal(syscall.SIGTERM))
		if err := command.Wait(); command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGTERM {
			t.Errorf("the node at %s ended with %v, expected the second SIGTERM", siteNames[index], err)
		}
		d.processes[index] = nil
	}
}
