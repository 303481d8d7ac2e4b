package faults

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFencedSlotMigrationFinishesWithCutLink(t *testing.T) {
	// Tokyo and Mumbai both have a majority through Singapore, and neither is connected to the other.
	c := startCluster(t, 3, localcluster.Options{PartitionCount: 2})
	const filledSlotCount, rowsPerSlot = 36, 3660
	ctx, client := t.Context(), c.connectClient("singapore")
	keysBySlot := map[uint16]string{}
	for _, key := range listKeys("counter:", 400_000) {
		if slot := slotmap.GetSlot([]byte(key)); slot < filledSlotCount {
			keysBySlot[slot] = key
		}
	}
	keys := slices.Collect(maps.Values(keysBySlot))
	for _, key := range keys {
		for rows := range slices.Chunk(listKeys("{"+key+"}", rowsPerSlot), 1000) {
			var pairs []string
			for _, row := range rows {
				pairs = append(pairs, row, strings.Repeat("x", 144))
			}
			c.waitUntil("the rows of "+key, func(ctx context.Context) error { return client.MSet(ctx, pairs).Err() })
		}
	}
	// With these delays a copy takes longer than a second coordinator waits before it starts the batch again.
	c.ApplyFault("scale-rtt", "8", "singapore")
	remaining := c.requestRebalancing("singapore", 1)
	c.waitUntil("a fenced batch", func(ctx context.Context) error {
		var slots admin.Slots
		if err := c.getAdmin("tokyo").Call(ctx, http.MethodGet, admin.SlotsPath, nil, &slots); err != nil {
			return err
		}
		if source := slots.Partitions[0]; source.Owned.CountSlots() == source.Departing.CountSlots() {
			return errors.New("the source owns every departing slot")
		}
		return nil
	})
	c.ApplyFault("cut", "tokyo", "mumbai")
	c.waitForSlotMigrations("singapore", remaining-filledSlotCount)
	if err := checkPipelineOrder(ctx, client, keys, 1); err != nil {
		t.Error(err)
	}
	// Two coordinators fail each other's attempts in turn. A single one fails only when a link does.
	for _, site := range c.sites {
		output, err := os.ReadFile(localcluster.GetLogPath(c.GetDataDirectory(), c.getNode(site).Name))
		testutil.RequireNoError(t, err)
		if failureCount := strings.Count(string(output), "a handover of slots failed"); failureCount > 3 {
			t.Errorf("%d attempts failed at %s; expected at most 3", failureCount, site)
		}
	}
}

func TestSlowSiteStopsCoordinatingRefunds(t *testing.T) {
	// Tokyo's messages take over 500 ms, so the others exclude its sweeps. It rejoins, since three sites have no spare.
	c := startCluster(t, 3, localcluster.Options{})
	c.ApplyFault("scale-rtt", "80", "tokyo")
	c.waitUntil("another coordinator while Tokyo is live", func(context.Context) error {
		if status := c.getStatus("singapore"); status.Coordinator == "tokyo" || !slices.Contains(status.LiveSites, "tokyo") {
			return fmt.Errorf("%s coordinates the live sites %v", status.Coordinator, status.LiveSites)
		}
		return nil
	})
	for _, tag := range listKeys("sale", 3) {
		c.waitForRefund("singapore", tag)
		if c.getStatus("singapore").Coordinator == "tokyo" {
			t.Fatal("Tokyo coordinates again; expected another site")
		}
	}
}

func TestCoordinatorResignsWhileSlotMigrationFails(t *testing.T) {
	// Partition 1, the destination, loses every replica. Partition 0 has no fault.
	c := startCluster(t, 3, localcluster.Options{NodesPerSite: 2})
	destinations := []string{"tokyo/1", "mumbai/1", "singapore/1"}
	remaining, first := c.requestRebalancing("singapore", 1), c.getStatus("singapore").Coordinator
	c.ApplyFault("kill", destinations...)
	c.waitUntil("another coordinator", func(context.Context) error {
		if c.getStatus("singapore").Coordinator == first {
			return fmt.Errorf("%s coordinates", first)
		}
		return nil
	})
	c.ApplyFault("start", destinations...)
	c.waitForSlotMigrations("singapore", remaining-512)
}

func TestStaticCutsRefuseNothingInConnectedMajority(t *testing.T) {
	c := startCluster(t, 7, localcluster.Options{})
	majority := []string{"canada", "milan", "ireland", "oregon"}
	for _, link := range []string{"oregon tokyo", "oregon mumbai", "oregon singapore", "tokyo milan"} {
		c.ApplyFault("cut", strings.Fields(link)...)
	}
	const keyCount, batchCount = 5, 100
	c.waitUntil("consecutive commits in one epoch with all sites live", func(context.Context) error {
		before := c.getStatus("ireland")
		for range batchCount {
			if counts := c.writeAtTargets(keyCount, majority...); counts[outcomeAcknowledged] != keyCount*len(majority) {
				t.Fatalf("the outcomes at %v are %v; expected only acknowledgements", majority, counts)
			}
			if after := c.getStatus("ireland"); after.Epoch != before.Epoch || len(after.LiveSites) != len(c.sites) {
				return fmt.Errorf("epoch %d with the live sites %v follows epoch %d", after.Epoch, after.LiveSites, before.Epoch)
			}
			time.Sleep(pollInterval)
		}
		return nil
	})
	c.checkWrites(majority...)
}
