package statemachine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestPageSweepOmitsSlotsWhileTheyAreCopied(t *testing.T) {
	d, _ := newHookedDriver(t, memoryLimits{})
	var members []byte
	for index := range 2000 {
		members = fmt.Appendf(members, " %[1]d member%[1]d", index)
	}
	for _, key := range []string{"moving", "staying"} {
		d.requireReply("ZADD "+key+string(members), ":2000")
		d.requireReply("ZREMRANGEBYRANK "+key+" 0 1500", ":1501")
	}
	d.Checkpoint(d.position, nil)
	moving, staying := slotmap.GetSlot([]byte("moving")), slotmap.GetSlot([]byte("staying"))
	snapshots := make(chan *Snapshot, 1)
	d.OpenView(ViewOptions{TrackedSlots: slotmap.Table{{First: moving, Last: moving, Version: 2}}}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
	snapshot := testutil.ReceiveValue(t, snapshots)
	defer snapshot.Close()
	listSweptSlots := func() (slots []uint16) {
		d.CollectExpired(d.position.Timestamp, slotmap.Table{{Last: slotmap.SlotCount - 1, Version: 1}}, 1)
		for _, step := range d.CollectGarbage() {
			slots = append(slots, step.Slot)
		}
		return slices.Compact(slots)
	}
	if slots := listSweptSlots(); !slices.Equal(slots, []uint16{staying}) {
		t.Errorf("the sweep has steps in the slots %v during the copy, expected only %d", slots, staying)
	}
	snapshot.Close()
	if slots := listSweptSlots(); !slices.Contains(slots, moving) {
		t.Errorf("the sweep has steps in the slots %v after the copy, expected %d too", slots, moving)
	}
}
