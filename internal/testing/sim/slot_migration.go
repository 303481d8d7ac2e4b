package sim

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// In a slot migration scenario each key is a hash slot, and the cluster is partition 0. It owns the even keys from
// the start. An odd key arrives from partition 1, and its first write, which has no claims, is its import.

// FirstSlotMigrationSeed is the first seed whose scenario also moves slots into and out of the partition.
const FirstSlotMigrationSeed = 1_000_000_000

const otherPartition = 1

func buildOwnership(keyCount int) *slotmap.Ownership {
	ownership := &slotmap.Ownership{}
	for slot := range uint16(keyCount) {
		ownership.Table = append(ownership.Table, slotmap.Run{First: slot, Last: slot, Owner: slotmap.PartitionID(slot % 2), Version: 1})
	}
	return ownership
}

// buildClaims returns the versions at which the partition owns keys, or will own them.
func buildClaims(keys ...Key) (claims slotmap.Table) {
	for _, key := range slices.Sorted(slices.Values(keys)) {
		claims = append(claims, slotmap.Run{First: uint16(key), Last: uint16(key), Version: slotmap.Version(1 + key%2)})
	}
	return claims
}

func (m *machine) HasImported(slots slotmap.Run, through order.Position) bool {
	m.checkAccess()
	return m.lengths[slots.First] > 0 && !through.IsBefore(m.history.lists[slots.First][0].position)
}

// RequestSlots asks the replica for a planned switch that merges slots into the partition's table.
func (n *Node) RequestSlots(slots slotmap.Table) {
	if current := n.GetStatus().Configuration; current != nil {
		plan := current.Plan
		plan.Ownership = &slotmap.Ownership{Table: current.Ownership.Table.Merge(slots)}
		n.requestSwitchFrom(current, plan)
	}
}

// RequestFence asks the replica to fence key.
func (n *Node) RequestFence(key Key) {
	fence := buildClaims(key)
	fence[0].Owner, fence[0].Version = otherPartition, fence[0].Version+1
	n.RequestSlots(fence)
}

// SettleFences does what the coordinator of a slot migration does at this replica: it takes the rows of each
// settled fence from the checkpoint, and lets the other partition serve them.
func (n *Node) SettleFences() {
	n.deliverInput(func() {
		n.finishBatch()
		settled := n.replica.SettleOwnership()
		for key := Key(0); settled != nil && int(key) < n.cluster.options.KeyCount; key++ {
			if settled.Table.Supersedes(buildClaims(key)) {
				n.cluster.history.recordDeparture(key, newMachine(n, n.machine.checkpoint))
			}
		}
	})
}

func (h *history) recordDeparture(key Key, copied *machine) {
	if _, hasDeparted := h.departures[key]; !hasDeparted {
		h.cluster.recordEvent("SettledFences", copied.node.site)
		h.departures[key] = len(h.operations)
	}
	for _, write := range h.lists[key][copied.lengths[key]:] {
		if len(write.Claims) > 0 {
			h.cluster.failf("site %d hands key %d over without %v", copied.node.site, key, write)
		}
	}
}

// checkClaimedWrite checks a write that is about to take effect.
func (h *history) checkClaimedWrite(write *Operation) {
	for _, claim := range write.Claims {
		if _, hasDeparted := h.departures[Key(claim.First)]; hasDeparted {
			h.cluster.failf("%v takes effect after key %d was handed over", write, claim.First)
		}
		if claim.Version > 1 && len(h.lists[claim.First]) == 0 {
			h.cluster.failf("%v takes effect before the import of key %d", write, claim.First)
		}
	}
}

func (h *history) checkClaimedRead(read *Operation) {
	for _, claim := range read.Claims {
		if firstLater, hasDeparted := h.departures[Key(claim.First)]; hasDeparted && read.number >= firstLater {
			h.cluster.failf("%v is answered, although it began after key %d was handed over", read, claim.First)
		}
		if claim.Version > 1 && read.Lengths[slices.Index(read.observedKeys, Key(claim.First))] == 0 {
			h.cluster.failf("%v lacks the import of key %d", read, claim.First)
		}
	}
}

// startSlotMigrations imports, adopts and fences random keys near those in use.
func (s *scenario) startSlotMigrations() {
	drawKey := func() Key { return Key((s.firstKey + s.random.IntN(8)) % s.options.KeyCount) }
	s.repeatAction(drawMilliseconds(s.random, 50, 300), func() {
		if key := drawKey(); key%2 == 1 && len(s.history.lists[key]) == 0 {
			s.counts["Imports"]++
			s.drawNode().Submit(Command{Keys: []Key{key}})
		}
	})
	s.repeatAction(drawMilliseconds(s.random, 300, 1000), func() {
		switch key := drawKey(); {
		case key%2 == 0 || len(s.history.lists[key]) > 0 && s.drawBool(0.5):
			s.drawNode().RequestFence(key)
		case len(s.history.lists[key]) > 0:
			s.drawNode().RequestSlots(buildClaims(key))
		}
	})
	s.repeatAction(20*time.Millisecond, func() { s.drawNode().SettleFences() })
}

// claimKeys gives command the claims that a router would.
func (s *scenario) claimKeys(command *Command) {
	if command.Claims = buildClaims(slices.Concat(command.Keys, command.UndeclaredKeys)...); len(command.Keys) == 0 {
		command.Claims = buildClaims(Key(s.firstKey % s.options.KeyCount))
	}
}

func (n *Node) requestSwitchFrom(current *replica.Configuration, plan replica.Plan) {
	n.deliverInput(func() {
		if n.replica.RequestSwitch(current.Epoch, plan) == nil {
			n.cluster.recordEvent("RequestedSlotChanges", n.site)
		}
	})
}
