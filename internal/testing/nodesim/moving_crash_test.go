//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// planSlotMove asks m to give partition all slots, and returns the number that have yet to move.
func (p procedure) planSlotMove(m *Machine, partition slotmap.PartitionID) (remainingCount int) {
	p.waitForSuccess(func(ctx context.Context) error {
		progress, err := m.GetAdminClient().AdvanceRebalancing(ctx, admin.RebalanceRequest{Partitions: []slotmap.PartitionID{partition}})
		remainingCount = progress.RemainingSlots
		return err
	})
	return remainingCount
}

func (p procedure) getPartitionStatus(site int, partition slotmap.PartitionID) admin.PartitionStatus {
	status, err := p.Sites[site][partition].GetAdminClient().GetStatus(p.t.Context())
	testutil.RequireNoError(p.t, err)
	return status.Partitions[partition]
}

func (p procedure) findCoordinatorSite(partition slotmap.PartitionID) int {
	coordinator := p.getPartitionStatus(0, partition).Coordinator
	return slices.IndexFunc(p.Sites, func(machines []*Machine) bool { return strings.HasPrefix(machines[0].Name, coordinator) })
}

// incrementUntilStopped increments key once for each token, and requires that each reply is the next integer. It returns the last one.
func (p procedure) incrementUntilStopped(key any, isStopped *atomic.Bool) (count int) {
	for attempt := 0; !isStopped.Load(); time.Sleep(200 * time.Millisecond) {
		for ; ; attempt++ {
			reply := p.runCommand(p.Sites[attempt%len(p.Sites)][0], "ONCE", count, "INCR", key)
			if actual, err := strconv.Atoi(reply); err != nil {
				time.Sleep(50 * time.Millisecond)
			} else if count++; actual == count {
				break
			} else {
				p.t.Errorf("increment %d of %s replies %d", count, key, actual)
				return actual
			}
		}
	}
	return count
}

// All slots move back and forth, in sixteen batches whose stages overlap. In each round a node loses its power at another delay after
// a fence: first the source's coordinator, and then the destination's node that executes its steps. After the short delays the first
// batch is paused. After the long ones it is purged, and the second is fenced too.
func TestSlotMoveSurvivesACrashAtEveryStep(t *testing.T) {
	crashDelaysMs := []time.Duration{0, 1450, 200, 1300, 650, 1600}
	runBootstrappedProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		keys, counts := listKeysInSlots(16, 3071), make([]int, 16) // The crashes meet the first three batches.
		var isStopped atomic.Bool
		var clients sync.WaitGroup
		defer clients.Wait()
		defer isStopped.Store(true)
		for index, key := range keys {
			clients.Go(func() { counts[index] = p.incrementUntilStopped(key, &isStopped) })
		}
		for round, crashDelayMs := range crashDelaysMs {
			source, destination := slotmap.PartitionID(round%2), slotmap.PartitionID(1-round%2)
			for index, crashed := range []slotmap.PartitionID{source, destination} {
				site := p.findCoordinatorSite(source)
				if p.planSlotMove(p.Sites[site][0], destination) == 0 {
					t.Fatalf("round %d ended before crash %d", round, index)
				}
				for epoch := p.getPartitionStatus(site, source).Epoch; p.getPartitionStatus(site, source).Epoch == epoch; {
					time.Sleep(10 * time.Millisecond)
				}
				time.Sleep(crashDelayMs * time.Millisecond)
				p.Sites[site][crashed].PowerOff()
				p.Sites[site][crashed].Start()
				p.waitForSuccess(func(ctx context.Context) error { return WaitUntilReady(ctx, p.ListMachines()...) })
			}
			for p.planSlotMove(p.Sites[0][0], destination) > 0 {
				time.Sleep(100 * time.Millisecond)
			}
			p.requireKeyCounts(map[slotmap.PartitionID]int{source: 0, destination: len(keys) + len(storedKeys)})
		}
		isStopped.Store(true)
		clients.Wait()
		for index, key := range keys {
			clients.Go(func() {
				for _, token := range []int{0, counts[index] / 2, counts[index] - 1} {
					p.waitForReply(p.Sites[0][0], fmt.Sprint(token+1), "ONCE", token, "INCR", key)
				}
				p.waitForReply(p.Sites[0][0], fmt.Sprint(counts[index]), "GET", key)
			})
		}
	})
}

// requireKeyCounts also requires that the replicas of each partition agree.
func (p procedure) requireKeyCounts(expected map[slotmap.PartitionID]int) {
	p.t.Helper()
	var verification admin.Verification
	p.waitForSuccess(func(ctx context.Context) (err error) {
		if verification, err = p.Sites[0][0].GetAdminClient().Verify(ctx); err != nil {
			return err
		}
		return verification.Check()
	})
	for id, keyCount := range expected {
		if actual := verification.Partitions[id].Replicas[0].KeyCount; int(actual) != keyCount {
			p.t.Fatalf("partition %d has %d keys, expected %d", id, actual, keyCount)
		}
	}
}

// Release 0.5.0 would take the fenced slots of two batches for one.
func TestOneBatchIsFencedUnderClusterVersion2(t *testing.T) {
	runProcedure(t, 3, 2, func(t *testing.T, p procedure) {
		for _, m := range p.ListMachines() {
			m.ClusterVersions = buildRange(formats.Cluster3 - 1)
		}
		testutil.RequireNoError(t, p.bootstrapCluster(t.Context()))
		p.planSlotMove(p.Sites[0][0], 1)
		for movedCount := 0; movedCount < 1024; {
			slots, err := p.Sites[0][0].GetAdminClient().GetSlots(t.Context())
			testutil.RequireNoError(t, err)
			movedCount = slots.Partitions[1].Owned.CountSlots() - slotmap.SlotCount/2
			if fencedCount := movedCount + slots.Partitions[0].Departing.CountSlots() - slotmap.SlotCount/2; fencedCount > 256 {
				t.Fatalf("%d slots are fenced, expected at most 256", fencedCount)
			}
		}
	})
}
