//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkStop returns the result of 'onetrip safe-to-stop' for stopping, at asked.
func checkStop(ctx context.Context, asked, stopping *Machine) error {
	check, err := asked.GetAdminClient().CheckStop(ctx, stopping.Name)
	if err != nil {
		return err
	}
	return check.Check(0)
}

func TestNodeWithOldMembershipApprovesNoNeededVoter(t *testing.T) {
	runBootstrappedProcedure(t, 5, 1, func(t *testing.T, p procedure) {
		stale, old, successor := p.Sites[1][0], p.Sites[4][0], p.AddMachine(4)
		p.runThroughStep(p.buildChange(old), "add node")
		p.waitForSuccess(func(ctx context.Context) error { return checkStop(ctx, stale, successor) })
		p.SetPartitioned(true, 1)
		successor.Start()
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), old))
		p.Sites[2][0].Kill()
		p.requireError(checkStop(t.Context(), stale, successor), "not safe to stop")

		p.Sites[3][0].Kill()
		p.SetPartitioned(false, 1)
		p.requireError(checkStop(t.Context(), stale, successor), "not safe to stop")
		if current, err := stale.GetAdminClient().GetMembership(t.Context()); err != nil || current.Partitions[0].Nodes[4] != successor.Name {
			t.Errorf("after the check the partitions are %+v with error %v, expected %s in them", current.Partitions, err, successor.Name)
		}
	})
}

func TestStopCheckNeedsConfirmedMembership(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		time.Sleep(settlingDuration)
		p.Sites[1][0].Kill()
		p.Sites[2][0].Kill()
		p.requireError(checkStop(t.Context(), p.Sites[0][1], p.Sites[0][1]), "reaches no majority of the nodes")
	})
}

func TestForwardingNodeIsReadyOnlyWithMajority(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		forwarder := p.AddMachine(2)
		forwarder.Start()
		p.runThroughStep(p.buildChange(), "add node")
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), forwarder))
		p.SetPartitioned(true, 2)
		time.Sleep(settlingDuration)
		if forwarder.GetAdminClient().CheckReadiness(t.Context()) == nil {
			t.Error("the node is ready while its site is cut off")
		}
		p.SetPartitioned(false, 2)
		p.Sites[2][0].Kill()
		testutil.RequireNoError(t, WaitUntilReady(t.Context(), forwarder))
	})
}

func TestStatusUsesNewNameOfReplacedSite(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.scenario.Workload.Topology.Sites[2] = "paris"
		old, successor := p.Sites[2][0], p.AddMachine(2)
		p.Sites[2] = []*Machine{successor}
		successor.Start()
		testutil.RequireNoError(t, p.Reconfigure(t.Context(), old))
		p.Sites[1][0].Kill()
		successor.PowerOff()
		successor.Start()
		p.waitForSuccess(func(ctx context.Context) error {
			status, err := p.Sites[0][0].GetAdminClient().GetStatus(ctx)
			if err == nil && !strings.Contains(status.Partitions[0].Error, "[paris]") {
				err = fmt.Errorf("the partition's error is %q, expected it to name paris", status.Partitions[0].Error)
			}
			return err
		})
	})
}
