package server

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
)

// A library that does not know the key of a command sends it to another node than the other commands of that key, and a
// pipeline loses its order. So a shard address refuses it. See journal/bugs/libraries-miss-keys-of-own-commands.md.

// formerSlotRetention is how long a node accepts the slots that it is no longer shown with. It is twice the
// interval at which go-redis reloads the topology by default.
const formerSlotRetention = 2 * time.Minute

// formerSlots are the slots that a client with an earlier topology may send to this node until endTime.
type formerSlots struct {
	slots   slotmap.Table
	endTime time.Time
}

// isOwnCommand reports whether Redis lacks the command, so that no library knows its keys.
func isOwnCommand(spec *registry.Spec) bool {
	switch spec.Name {
	case "once", "resolve", "onexpire", "staleget", "check", "token":
		return true
	}
	return false
}

// checkRouting returns an error for one of Onetrip's own commands whose first key belongs to another master.
func (c *connection) checkRouting(spec *registry.Spec, slot uint16) error {
	if !c.isShard || !isOwnCommand(spec) || c.misroutesCommands() || c.server.view.Load().acceptsSlot(slot, time.Now) {
		return nil
	}
	if c.refreshView().acceptsSlot(slot, time.Now) { // Another node may have shown the client a newer topology.
		return nil
	}
	return fmt.Errorf("ERR %s was not run: slot %d belongs to another node's shard_address, so a pipeline could lose its order; "+
		"use FCALL onetrip_exec, which client libraries route by its keys", strings.ToUpper(spec.Name), slot)
}

func (v *siteView) acceptsSlot(slot uint16, getTime func() time.Time) bool {
	return hasSlot(v.shownSlots, slot) ||
		slices.ContainsFunc(v.formerSlots, func(f formerSlots) bool { return hasSlot(f.slots, slot) && getTime().Before(f.endTime) })
}

func hasSlot(slots slotmap.Table, slot uint16) bool { return slots.FindRun(slot).Version != 0 }

// inheritSlots sets formerSlots and gainTime for a view that replaces previous at now. The slots for which this node was a
// substitute are kept only for as long as that lasted, since few clients load a topology that a brief stall causes.
func (v *siteView) inheritSlots(previous *siteView, now time.Time) {
	if v.gainTime = previous.gainTime; !previous.shownSlots.Includes(v.shownSlots) {
		v.gainTime = now
	}
	candidates := append(slices.Clone(previous.formerSlots), formerSlots{previous.ownedSlots, now.Add(formerSlotRetention)},
		formerSlots{previous.shownSlots, now.Add(min(formerSlotRetention, now.Sub(previous.gainTime)))})
	v.formerSlots = slices.DeleteFunc(candidates, func(f formerSlots) bool { return !now.Before(f.endTime) || v.ownedSlots.Includes(f.slots) })
}
