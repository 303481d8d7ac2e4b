//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/fiber"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestSlotMoveOnLongLinksRefusesNoKeyCount(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		fiber.SetSimulator(getCurrentThread)
		t.Cleanup(func() { time.Sleep(time.Hour) }) // A bubble must not end before its last timeouts.
		const roundTrip, keyCount = 600 * time.Millisecond, 200
		load := keepFirstSites(newBookingLoad(t, time.Minute), 3)
		load.Topology.RoundTrips = [][]time.Duration{{0, roundTrip, roundTrip}, {roundTrip, 0, roundTrip}, {roundTrip, roundTrip, 0}}
		p := procedure{newCluster(Scenario{Seed: seed, Workload: load, NodesPerSite: 2, Log: t.Output()}, func(err error) { t.Error(err) }), t}
		defer p.killAll()
		testutil.RequireNoError(t, p.foundCluster(t.Context()))
		var running sync.WaitGroup
		for key := range keyCount {
			running.Go(func() { p.waitForReply(p.Sites[0][0], "OK", "SET", key, "sold") })
		}
		running.Wait()
		client := p.Sites[0][0].GetAdminClient()
		p.waitForSuccess(func(ctx context.Context) error {
			_, err := client.AdvanceRebalancing(ctx, admin.RebalanceRequest{Partitions: []slotmap.PartitionID{1}})
			return err
		})
		for index := range 160 {
			running.Go(func() {
				if reply := p.runCommand(p.Sites[index%len(p.Sites)][0], "DBSIZE"); reply != fmt.Sprint(keyCount) {
					t.Errorf("DBSIZE replies %q, expected %d", reply, keyCount)
				}
			})
			time.Sleep(200 * time.Millisecond)
		}
		running.Wait()
		slots, err := client.GetSlots(t.Context())
		testutil.RequireNoError(t, err)
		if movedCount := slots.Partitions[1].Owned.CountSlots() - slotmap.SlotCount/2; movedCount < 512 {
			t.Errorf("%d slots have moved, expected at least two batches of 256", movedCount)
		}
	})
}
