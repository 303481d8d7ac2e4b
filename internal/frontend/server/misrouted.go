package server

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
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
func (c *connection) checkRouting(spec *registry.Spec, arguments [][]byte, slot uint16) error {
	if !c.isShard || !isOwnCommand(spec) || c.misroutesCommands() {
		return nil
	}
	view := c.server.view.Load()
	// valkey-glide routes by the first argument, so such a ONCE reaches the node of its key only by chance.
	if spec.Name == "once" && c.hasLibraryName("Glide") && slotmap.GetSlot(arguments[1]) != slot {
		if c.hasMisrouted = true; len(view.masters) > 1 {
			return newRoutingError(spec, slot, "is not that of the token, by which valkey-glide routes")
		}
	}
	if c.acceptsSlot(view, slot, time.Now) {
		return nil
	}
	if !c.hasMisrouted {
		c.fetchSlotsFromMaster(view, slot)
	}
	if view = c.refreshView(); c.acceptsSlot(view, slot, time.Now) { // Another node may have shown the client a newer topology.
		return nil
	}
	if c.hasMisrouted = true; hasSlot(view.ownedSlots, slot) {
		return newRoutingError(spec, slot, "has moved from another node's shard_address")
	}
	return newRoutingError(spec, slot, "belongs to another node's shard_address")
}

// fetchSlotsFromMaster updates the view from the master of slot, which shows a move before the new owner knows of it.
func (c *connection) fetchSlotsFromMaster(view *siteView, slot uint16) {
	index := slices.IndexFunc(view.masters, func(master shard) bool { return hasSlot(master.slotRanges, slot) })
	if index < 0 || view.fetchSlots == nil {
		return
	}
	var isFinished atomic.Bool
	go func() {
		view.fetchSlots(view.masters[index].node)
		isFinished.Store(true)
	}()
	for !isFinished.Load() {
		c.pipeline.reader.SuspendUntil(time.Now().Add(probePollInterval))
	}
}

func newRoutingError(spec *registry.Spec, slot uint16, cause string) error {
	return fmt.Errorf("ERR %s was not run: slot %d %s, so a pipeline could lose its order; "+
		"use FCALL onetrip_exec, which client libraries route by its keys", strings.ToUpper(spec.Name), slot, cause)
}

// acceptsSlot reports whether the client is assumed to send the other commands of slot to this node too.
func (c *connection) acceptsSlot(view *siteView, slot uint16, getTime func() time.Time) bool {
	if c.hasMisrouted {
		// The arrival of its command does not imply its topology, so each one that it may have must assign slot to this node.
		moveTime, hasMoved := view.moveTimes[slot]
		return hasSlot(view.ownedSlots, slot) && (!hasMoved || c.startTime.Sub(moveTime) >= formerSlotRetention)
	}
	if hasSlot(view.ownedSlots, slot) || hasSlot(view.shownSlots, slot) {
		return true
	}
	// The caller of node-redis names the routing key, and the library reloads the topology only when a node fails.
	keepsTopology := c.hasLibraryName("node-redis")
	return slices.ContainsFunc(view.formerSlots, func(f formerSlots) bool {
		return hasSlot(f.slots, slot) && c.startTime.Before(f.connectDeadline) &&
			(keepsTopology || getTime().Sub(f.lossTime) < formerSlotRetention)
	})
}

func hasSlot(slots slotmap.Table, slot uint16) bool { return slots.FindRun(slot).Version != 0 }

// inheritSlots sets formerSlots, moveTimes and gainTime for a view that replaces previous at now. After a substitution, connectDeadline
// is only as far ahead as that lasted, since few clients load a topology that a brief stall causes.
func (v *siteView) inheritSlots(previous *siteView, now time.Time) {
	if v.gainTime = previous.gainTime; !previous.shownSlots.Includes(v.shownSlots) {
		v.gainTime = now
	}
	v.recordMoveTimes(previous, now)
	v.formerSlots = slices.Clone(previous.formerSlots)
	v.addFormerSlots(formerSlots{slots: previous.ownedSlots, lossTime: now, connectDeadline: now.Add(formerSlotRetention), wasOwned: true})
	v.addFormerSlots(formerSlots{slots: previous.shownSlots, lossTime: now, connectDeadline: now.Add(min(formerSlotRetention, now.Sub(previous.gainTime)))})
}

// recordMoveTimes sets moveTimes to those of previous, with now for each owned slot that previous does not own.
func (v *siteView) recordMoveTimes(previous *siteView, now time.Time) {
	if v.moveTimes = previous.moveTimes; previous.ownedSlots.Includes(v.ownedSlots) {
		return
	}
	v.moveTimes = make(map[uint16]time.Time, len(previous.moveTimes))
	maps.Copy(v.moveTimes, previous.moveTimes)
	for slot := range uint16(slotmap.SlotCount) {
		if hasSlot(v.ownedSlots, slot) && !hasSlot(previous.ownedSlots, slot) {
			v.moveTimes[slot] = now
		}
	}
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
