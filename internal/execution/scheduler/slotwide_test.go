package scheduler

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// slotTable is a Scheduler whose payloads list their slots.
type slotTable struct {
	Scheduler[proposal]
	decodeCount int
}

func newSlotTable() *slotTable {
	table := &slotTable{}
	table.Scheduler = New(1, &endOfEpoch, func(p *proposal) []uint16 {
		table.decodeCount++
		return decodeSlots(p.payload)
	})
	return table
}

func decodeSlots(payload []byte) (slots []uint16) {
	for encoded := range slices.Chunk(payload, 2) {
		slots = append(slots, binary.BigEndian.Uint16(encoded))
	}
	return slots
}

// addProposal enqueues a proposal on a key of its own. slots must be distinct and ascending.
func (s *slotTable) addProposal(timestamp int, isSlotWide bool, slots ...uint16) *proposal {
	p := &proposal{timestamp: order.Timestamp(timestamp), keys: []order.KeyHash{order.KeyHash(timestamp)}}
	for _, slot := range slots {
		if p.payload = binary.BigEndian.AppendUint16(p.payload, slot); isSlotWide {
			p.keys = append(p.keys, order.GetSlotKey(slot))
		}
	}
	enqueueProposal(&s.Scheduler, p, false)
	return p
}

func TestBacklogOfScriptsDecodesEachPayloadAtMostThreeTimes(t *testing.T) {
	const slotCount = 2000
	table := newSlotTable()
	for slot := range uint16(slotCount) {
		timestamp := 3 * int(slot)
		table.addProposal(timestamp+1, false, slot, slot+1)
		table.addProposal(timestamp+2, true, slot)
		requireCondition(t, table.addProposal(timestamp+3, false).LeadsAllQueues(), "a proposal without slots waits for no script")
	}
	// Each doubling of the buckets repeats the earlier ones.
	if table.decodeCount > 3*3*slotCount {
		t.Errorf("%d proposals caused %d decodings", 3*slotCount, table.decodeCount)
	}
}

func TestProposalWaitsForEachEarlierConflictInItsSlots(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), newSlotTable()
	var pending []*proposal
	conflicts := func(a, b *proposal) bool {
		return (order.IsSlotWide(a.keys) || order.IsSlotWide(b.keys)) &&
			slices.ContainsFunc(decodeSlots(a.payload), func(slot uint16) bool { return slices.Contains(decodeSlots(b.payload), slot) })
	}
	const stepCount = 5 * minPrunedCount
	for step := range stepCount {
		// The second slot never has a slot-wide proposal. Arrivals are not in the order of their positions.
		slot, timestamp := uint16(random.IntN(6)), (step+random.IntN(20))*stepCount+step+1
		if random.IntN(8) == 0 {
			pending = append(pending, table.addProposal(timestamp, true, slot))
		} else {
			pending = append(pending, table.addProposal(timestamp, false, slot, 100+uint16(random.IntN(1000))))
		}
		for len(pending) > 4+step%30 {
			index := random.IntN(len(pending))
			table.Dequeue(&pending[index].Entry)
			pending = slices.Delete(pending, index, index+1)
		}
		for _, p := range pending {
			if p.LeadsAllQueues() && slices.ContainsFunc(pending, func(earlier *proposal) bool { return earlier.timestamp < p.timestamp && conflicts(earlier, p) }) {
				t.Fatalf("step %d: the proposal at %d may overtake an earlier one", step, p.timestamp)
			}
		}
		first := slices.MinFunc(pending, func(a, b *proposal) int { return int(a.timestamp - b.timestamp) })
		requireCondition(t, first.LeadsAllQueues(), "the first proposal may execute")
	}
	requireCondition(t, table.slots.unjoinedCount < 2*minPrunedCount, "resolved proposals leave the index")
}

// A snapshot adds the copy of a suspended proposal before it resolves the original, which has the same position.
func TestCopyOfAPendingProposalJoinsItsSlotQueueOnce(t *testing.T) {
	table := newSlotTable()
	table.addProposal(2, true, 0)
	original, copied := table.addProposal(1, false, 0), table.addProposal(1, false, 0)
	table.rebuildOwners(len(table.owners.buckets))
	table.addProposal(3, false, 0)
	table.Dequeue(&original.Entry)
	requireCondition(t, copied.LeadsAllQueues(), "the copy waits for no proposal")
}

func TestWithdrawnProposalIsInItsSlotQueueOnce(t *testing.T) {
	table := newSlotTable()
	first, second, script := table.addProposal(1, false, 7), table.addProposal(2, false, 7), table.addProposal(3, true, 7)
	table.Withdraw(second.getItem().Entry)
	enqueueProposal(&table.Scheduler, second, false)
	requireCondition(t, !second.LeadsAllQueues(), "the second proposal waits for the first")
	table.Dequeue(first.getItem().Entry)
	requireCondition(t, second.LeadsAllQueues() && !script.LeadsAllQueues(), "the second proposal then leads")
	table.Dequeue(second.getItem().Entry)
	requireCondition(t, script.LeadsAllQueues(), "the script then leads")
}
