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

// formerSlots are the slots that this node was shown with until lossTime.
type formerSlots struct {
	slots    slotmap.Table
	lossTime time.Time
	// connectDeadline is when a new connection is no longer assumed to have that topology.
	connectDeadline time.Time
	// wasOwned is false if this node was a substitute for any of slots.
	wasOwned bool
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
	if !c.isShard || !isOwnCommand(spec) || c.misroutesCommands() || c.acceptsSlot(c.server.view.Load(), slot, time.Now) {
		return nil
	}
	if c.acceptsSlot(c.refreshView(), slot, time.Now) { // Another node may have shown the client a newer topology.
		return nil
	}
	c.hasMisrouted = true
	return fmt.Errorf("ERR %s was not run: slot %d belongs to another node's shard_address, so a pipeline could lose its order; "+
		"use FCALL onetrip_exec, which client libraries route by its keys", strings.ToUpper(spec.Name), slot)
}

// acceptsSlot reports whether the client's topology may assign slot to this node. A brief stall makes this node a
// substitute while clients still use the owner, so that counts only for a client that is not known to misroute.
func (c *connection) acceptsSlot(view *siteView, slot uint16, getTime func() time.Time) bool {
	mayUseSubstitute := !c.hasMisrouted && !c.hasLibraryName("Glide")
	if hasSlot(view.ownedSlots, slot) || mayUseSubstitute && hasSlot(view.shownSlots, slot) {
		return true
	}
	// The caller of node-redis names the routing key, and the library reloads the topology only when a node fails.
	keepsTopology := !c.hasMisrouted && c.hasLibraryName("node-redis")
	return slices.ContainsFunc(view.formerSlots, func(f formerSlots) bool {
		return hasSlot(f.slots, slot) && (f.wasOwned || mayUseSubstitute) && c.startTime.Before(f.connectDeadline) &&
			(keepsTopology || getTime().Sub(f.lossTime) < formerSlotRetention)
	})
}

func hasSlot(slots slotmap.Table, slot uint16) bool { return slots.FindRun(slot).Version != 0 }

// inheritSlots sets formerSlots and gainTime for a view that replaces previous at now. After a substitution, connectDeadline
// is only as far ahead as that lasted, since few clients load a topology that a brief stall causes.
func (v *siteView) inheritSlots(previous *siteView, now time.Time) {
	if v.gainTime = previous.gainTime; !previous.shownSlots.Includes(v.shownSlots) {
		v.gainTime = now
	}
	v.formerSlots = slices.Clone(previous.formerSlots)
	v.addFormerSlots(formerSlots{slots: previous.ownedSlots, lossTime: now, connectDeadline: now.Add(formerSlotRetention), wasOwned: true})
	v.addFormerSlots(formerSlots{slots: previous.shownSlots, lossTime: now, connectDeadline: now.Add(min(formerSlotRetention, now.Sub(previous.gainTime)))})
}

// addFormerSlots appends added unless this node owns its slots, and removes the elements that it covers.
func (v *siteView) addFormerSlots(added formerSlots) {
	if v.ownedSlots.Includes(added.slots) {
		return
	}
	v.formerSlots = append(slices.DeleteFunc(v.formerSlots, func(f formerSlots) bool {
		return f.wasOwned == added.wasOwned && !f.connectDeadline.After(added.connectDeadline) && added.slots.Includes(f.slots)
	}), added)
}
