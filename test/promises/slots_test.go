package promises

import (
	"encoding/json"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// slotMigrationBatchSize is the documented maximum of slots that are paused at one time.
const slotMigrationBatchSize = 256

// getSlotTags returns a hash tag for each slot.
var getSlotTags = sync.OnceValue(func() map[int]string {
	tags := map[int]string{}
	for number := 0; len(tags) < 16384; number++ {
		tag := "{" + strconv.Itoa(number) + "}"
		tags[int(slotmap.GetSlot([]byte(tag)))] = tag
	}
	return tags
})

// trackMovingSlots directs load at the slots that move next, until the change ends. Few random keys would meet a slot migration.
func (r *run) trackMovingSlots() {
	defer r.workload.movingTags.Store(nil)
	for ; !r.hasChangeEnded.Load() && r.loadContext.Err() == nil; time.Sleep(500 * time.Millisecond) {
		var slots struct {
			Partitions []struct{ Departing []struct{ First, Last int } }
		}
		nodes := r.cluster.GetFile().Nodes
		output, err := r.runAdminCommand(nodes[rand.IntN(len(nodes))].AdminAddress, "slots", "--json")
		if err != nil {
			continue // A fault has stopped the node or its majority.
		}
		if err := json.Unmarshal(output, &slots); err != nil {
			r.t.Error(err)
		}
		var tags []string
		for _, partition := range slots.Partitions {
			for _, run := range partition.Departing[:min(1, len(partition.Departing))] {
				tags = append(tags, getSlotTags()[run.First], getSlotTags()[min(run.First+slotMigrationBatchSize, run.Last)])
			}
		}
		if len(tags) > 0 {
			r.workload.movingTags.Store(&tags)
		}
	}
}
