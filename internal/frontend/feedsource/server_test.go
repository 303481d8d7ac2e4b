package feedsource

import (
	"bytes"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

func TestSlotsFollowTheirFence(t *testing.T) {
	var announcer slotAnnouncer
	// The table of each epoch has that epoch as its version. expected is 0 if no table is due.
	for index, step := range []struct{ latest, checkpoint, expected order.Epoch }{{1, 0, 0}, {1, 1, 1}, {1, 1, 0}, {2, 1, 0}, {3, 2, 2}, {3, 2, 0}, {3, 3, 3}} {
		latest := replica.Configuration{Epoch: step.latest}
		latest.Ownership = &slotmap.Ownership{Revision: uint64(step.latest), Table: slotmap.Table{{Version: slotmap.Version(step.latest)}}}
		var actual order.Epoch
		if frame, err := feed.NewDecoder(bytes.NewReader(announcer.appendSlots(nil, &latest, order.Position{Epoch: step.checkpoint}))).ReadFrame(); err == nil {
			actual = order.Epoch(frame.Slots[0].Version)
		}
		if actual != step.expected {
			t.Fatalf("step %d announces the table of epoch %d, expected %d", index, actual, step.expected)
		}
	}
}
