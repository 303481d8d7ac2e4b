package server

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/registry"
)

// This file implements config.ShardTopologyOwners. Every client is shown several masters, so a shard address runs only what
// each library routes by its one slot. See journal/design/shard-topology.md.

// redirectDelay is how long a node sends no -MOVED after it has lost a slot. The new master learns of the slot within
// that time, so two nodes do not redirect a command to each other.
const redirectDelay = 3 * time.Second

// redirectState decides which commands of a connection get -MOVED. A client resends those, so later ones could overtake them.
type redirectState struct {
	// hasPipelined is set once a command with a key has overlapped another request. No further slot is then redirected.
	hasPipelined bool
	// redirectedSlots has a bit for each slot that got -MOVED. A command that the client sent before it read that reply gets one too.
	redirectedSlots big.Int
}

// hasOwnersTopology reports whether the connection is subject to this file.
func (c *connection) hasOwnersTopology() bool { return c.isShard && c.server.view.Load().showsOwners }

// checkOwnersTopology returns the -CROSSSLOT or -MOVED of a command, if it has one.
func (c *connection) checkOwnersTopology(spec *registry.Spec, arguments [][]byte) error {
	view := c.server.view.Load()
	if spec.Class == registry.ClassConnection || !view.hasSeveralNodes {
		return nil
	}
	isQueued := c.transaction.isOpen && !isImmediateInTransaction(spec)
	// DELIFEQ is a command of Valkey. Its libraries route it by its key, and checkLibrary refuses it from those that do not.
	isRoutable := !isOwnCommand(spec) || spec.Name == "delifeq" && c.identity.libraryName != ""
	switch {
	case !isRoutable && !isQueued && spec.Class != registry.ClassQueuedOnly:
		return view.newUnroutableError(strings.ToUpper(spec.Name))
	case spec.Name == "exec" && c.transaction.failure == nil && c.transaction.slots.isNonEmpty && !c.transaction.hasRoutableKey:
		return view.newUnroutableError("a transaction of only Onetrip's own commands")
	}
	slots := &slotSet{}
	if isQueued {
		slots = &c.transaction.slots
	}
	keyCount, isOneSlot := slots.addCommand(spec, arguments)
	if !isOneSlot {
		return fmt.Errorf("CROSSSLOT Keys in request don't hash to the same slot; a shard_address runs one slot at a time, "+
			"so send this command or transaction to a client_address, such as %s", view.clientAddress)
	}
	// A redirected WATCH would fail the next transaction of a pooled connection.
	if keyCount == 0 || spec.Class == registry.ClassTransaction {
		return nil
	}
	c.transaction.hasRoutableKey = c.transaction.hasRoutableKey || isQueued && isRoutable
	return c.checkMaster(view, slots.slot)
}

func (v *siteView) newUnroutableError(subject string) error {
	return fmt.Errorf("CROSSSLOT %s was not run: a client library may not find its keys, and send it to another master than their other commands; "+
		"use FCALL onetrip_exec, or a client_address, such as %s", subject, v.clientAddress)
}

// checkMaster returns -MOVED for a command on slot, or nil if this node runs or forwards it.
func (c *connection) checkMaster(view *siteView, slot uint16) error {
	state := &c.redirects
	state.hasPipelined = state.hasPipelined || c.requests.HasBufferedInput() || c.pipeline.hasRequests()
	if state.redirectedSlots.Bit(int(slot)) == 0 && (state.hasPipelined || c.hasTransaction.Load() || time.Since(view.slotLossTime) < redirectDelay) {
		return nil
	}
	if view.isMaster(slot) {
		return nil
	}
	// The client may have a later topology from another node.
	if view = c.refreshView(); view.isMaster(slot) {
		return nil
	}
	state.redirectedSlots.SetBit(&state.redirectedSlots, int(slot), 1)
	master := view.findMaster(slot)
	return fmt.Errorf("MOVED %d %s:%d", slot, master.host, master.port)
}

// isMaster reports whether this node owns slot, or is shown as the substitute of its owner.
func (v *siteView) isMaster(slot uint16) bool { return v.masterSlots.FindRun(slot).Version != 0 }

// findMaster requires v.masters, which have all slots.
func (v *siteView) findMaster(slot uint16) shard {
	for _, master := range v.masters {
		if master.slotRanges.FindRun(slot).Version != 0 {
			return master
		}
	}
	panic(fmt.Sprintf("none of %d masters has slot %d", len(v.masters), slot))
}

// slotSet records whether keys share a slot. The zero value is empty.
type slotSet struct {
	slot       uint16
	isNonEmpty bool
}

// addCommand reports whether the command's keys are in the slot of the set's first key.
func (s *slotSet) addCommand(spec *registry.Spec, arguments [][]byte) (keyCount int, isOneSlot bool) {
	keys := command.FindKeys(spec, arguments)
	for _, key := range keys {
		if slot := slotmap.GetSlot(key); !s.isNonEmpty {
			*s = slotSet{slot, true}
		} else if slot != s.slot {
			return len(keys), false
		}
	}
	return len(keys), true
}
