package faults

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/network/linkfault"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestFault14JoinAndSlotMoveWithWrongClocksEndNoHoldEarly(t *testing.T) {
	const holdDuration, skew, tolerance = time.Hour, 2 * time.Hour, 20 * time.Minute
	c := startCluster(t, 5, localcluster.Options{PartitionCount: 2})
	// The nodes that will join have wrong clocks from their first start.
	path := filepath.Join(c.GetDataDirectory(), "faults.json")
	state, err := linkfault.Load(path)
	testutil.RequireNoError(t, err)
	state.SkewClocks(float64(skew.Milliseconds()), "mumbai-1")
	state.SkewClocks(float64(-skew.Milliseconds()), "tokyo-1")
	testutil.RequireNoError(t, linkfault.Save(path, state))
	c.ApplyFault("skew-clock", fmt.Sprint(skew.Milliseconds()), "tokyo") // It coordinates the move and the sweep.
	c.ApplyFault("skew-clock", fmt.Sprint(-skew.Milliseconds()), "mumbai")

	var seats []string
	tag := findTag(0)
	// addAndCheckHolds places a hold at each target, and checks all holds so far there.
	addAndCheckHolds := func(targets ...string) {
		t.Helper()
		for _, target := range targets {
			seats = append(seats, fmt.Sprint(tag, len(seats)))
			c.holdSeat(target, seats[len(seats)-1], holdDuration)
			for _, seat := range seats {
				if remaining := c.readRemainingTime(target, seat); (remaining - holdDuration).Abs() > tolerance {
					t.Fatalf("the PTTL of %s at %s is %v; expected about %v", seat, target, remaining, holdDuration)
				}
			}
		}
	}
	time.Sleep(closingTime)
	addAndCheckHolds("tokyo", "mumbai", "singapore")
	c.requestRebalancing("singapore", 1)
	for movedCount := 256; movedCount <= 512; movedCount += 256 {
		addAndCheckHolds("tokyo", "mumbai")
		c.waitForSlotMigrations("singapore", slotmap.SlotCount/2-movedCount)
	}
	if slots := c.waitForSlotMigrations("singapore", slotmap.SlotCount); slots.Partitions[1].Owned.FindRun(slotmap.GetSlot([]byte(tag))).Version == 0 {
		t.Fatalf("the slot of %s has not moved", tag)
	}
	for _, site := range []string{"mumbai", "tokyo"} {
		c.ApplyFault("replace-node", site+"/0")
		addAndCheckHolds(site+"/1", "singapore")
	}
	for target, expected := range map[string]time.Duration{"mumbai/1": skew, "tokyo/1": -skew} {
		if actual := time.Duration(c.getMetric(target, "onetrip_clock_offset_seconds")) * time.Second; (actual - expected).Abs() > tolerance {
			t.Errorf("the wall clock of %s is off by %v; expected %v", target, actual, expected)
		}
		c.waitForRefund(target, target)
	}
}
