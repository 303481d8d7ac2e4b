//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// initializeCluster returns the result of 'onetrip init'.
func (p procedure) initializeCluster() (result error) {
	p.t.Helper()
	p.waitForSuccess(func(ctx context.Context) error {
		if result = p.Sites[0][0].GetAdminClient().Initialize(ctx); errors.Is(result, admin.ErrUnavailable) {
			return result
		}
		return nil
	})
	return result
}

func TestInitRefusesLostPartition(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) {
		restartEmpty(p.Sites[0][1], p.Sites[1][1], p.Sites[2][1])
		p.requireError(p.initializeCluster(), "already initialized")
		time.Sleep(settlingDuration)
		p.waitForReply(p.Sites[0][0], "NOQUORUM", "GET", storedKeys[1])
	})
}

func TestInitNamesNodeOfLostCluster(t *testing.T) {
	runBootstrappedProcedure(t, 3, 2, func(_ *testing.T, p procedure) {
		machines := p.ListMachines()
		restartEmpty(machines[:5]...)
		p.requireError(p.initializeCluster(), machines[5].Name+`"] have data`)
	})
}

func TestInterruptedInitResumesAfterRebootsAndDiskLoss(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		setCut := func(isCut bool) {
			p.network.ChangeCondition(p.Sites[1][1].address, p.Sites[2][1].address, func(link *simnet.Condition) { link.IsCut = isCut })
		}
		setCut(true)
		for _, m := range p.ListMachines() {
			m.Start()
		}
		time.Sleep(settlingDuration)
		p.waitForSuccess(func(ctx context.Context) error {
			p.requireError(p.Sites[0][0].GetAdminClient().Initialize(ctx), "unavailable")
			return p.Sites[0][0].GetAdminClient().CheckReadiness(ctx)
		})
		p.waitForReply(p.Sites[0][0], "OK", "SET", storedKeys[0], "sold")

		setCut(false)
		for _, m := range p.ListMachines() {
			m.PowerOff()
			m.Start()
		}
		time.Sleep(settlingDuration)
		restartEmpty(p.Sites[0][1])
		testutil.RequireNoError(t, p.initializeCluster())
		status, err := p.Sites[0][0].GetAdminClient().GetStatus(t.Context())
		if err != nil || !status.Partitions[0].IsServing || !status.Partitions[1].IsServing {
			t.Fatalf("after init the status is %+v with error %v, expected two serving partitions", status, err)
		}
		p.waitForReply(p.Sites[0][0], "OK", "SET", storedKeys[1], "sold")
		p.requireStoredKeys(p.Sites[2][1])
	})
}

func TestNewPartitionTakesSelectedScheme(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		client := p.Sites[0][0].GetAdminClient()
		testutil.RequireNoError(t, client.SetScheme(t.Context(), "leader"))
		change := p.buildChange()
		change.Target.PartitionCount = 2
		p.runThroughStep(change, "found partition 1")
		p.waitForSuccess(func(ctx context.Context) error {
			status, err := client.GetStatus(ctx)
			if err == nil && status.Partitions[1].Policy != "leader" {
				err = fmt.Errorf("partition 1 has the policy %q, expected leader", status.Partitions[1].Policy)
			}
			return err
		})
	})
}

func TestSchemeSetCoversPartitionThatIsBeingAdded(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		client, change := p.Sites[0][0].GetAdminClient(), p.buildChange()
		change.Target.PartitionCount = 2
		p.runThroughStep(change, "start the replicas of new")
		time.Sleep(settlingDuration)
		p.requireError(client.SetScheme(t.Context(), "leaderless"), "once 'onetrip reconfigure' has added the partitions [1]")

		// The first attempt of the next step bootstraps the partition, and ends before a majority serves it.
		var progress admin.ReconfigurationProgress
		testutil.RequireNoError(t, client.Call(t.Context(), http.MethodPost, "/reconfigure", change.ReconfigurationRequest, &progress))
		if !strings.Contains(progress.WaitReason, "no majority serves it yet") {
			t.Fatalf("the progress is %+v, expected a wait for the new partition", progress)
		}
		time.Sleep(settlingDuration)
		testutil.RequireNoError(t, client.SetScheme(t.Context(), "leader"))
		p.runThroughStep(change, "found partition 1")
		time.Sleep(settlingDuration)
		status, err := client.GetStatus(t.Context())
		if testutil.RequireNoError(t, err); status.Partitions[1].Policy != "leader" {
			t.Errorf("partition 1 has the policy %q, expected leader", status.Partitions[1].Policy)
		}
	})
}

func TestReconfigurationStaysWithItsCluster(t *testing.T) {
	runBootstrappedProcedure(t, 3, 1, func(t *testing.T, p procedure) {
		p.AddMachine(2)
		change := p.buildChange(p.Sites[2][0])
		p.Sites[2], change.Client.Address = p.Sites[2][:1], p.Sites[0][0].AdminAddress
		replaceCluster := sync.OnceFunc(func() {
			restartEmpty(p.ListMachines()...)
			testutil.RequireNoError(t, p.initializeCluster())
		})
		change.Timeout, change.OnProgress = time.Second, func(admin.ReconfigurationProgress) { replaceCluster() }
		_, err := change.Run(t.Context())
		p.requireError(err, "the cluster at which the command began")
	})
}
