package server

import (
	"errors"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// This file makes DBSIZE and SCAN return each key once through cluster clients. test/clients checks what it
// assumes about each library.

var errNotMember = errors.New("ERR this node is not a member of the cluster; reload the client's topology")

// hasLibraryName reports whether CLIENT SETINFO has named the library, which may append a suffix in parentheses.
func (c *connection) hasLibraryName(name string) bool {
	return strings.HasPrefix(c.identity.libraryName, name)
}

// listMasters returns the topology for this connection: several masters at their shard addresses, or else one at
// its client address, with the other serving nodes as its replicas.
func (c *connection) listMasters() []shard {
	view := c.server.view.Load()
	// These libraries send DBSIZE to a single master, and return its reply.
	if view.masters != nil && !c.hasLibraryName("redis-py") && !c.hasLibraryName("ioredis") {
		return view.masters
	}
	index := c.masterSeed % len(view.servingNodes)
	master := view.servingNodes[index]
	master.slotRanges = slotmap.Table{{Last: slotmap.SlotCount - 1}}
	master.replicas = slices.Concat(view.servingNodes[:index], view.servingNodes[index+1:])
	return []shard{master}
}

// submitShardRead runs DBSIZE or SCAN on a connection to the shard address.
func (c *connection) submitShardRead(spec *command.Spec, arguments [][]byte) error {
	read, err := command.ParseRangeRead(spec, arguments)
	if err != nil {
		return err
	}
	view := c.server.view.Load()
	if view.countedSlots == nil {
		return errNotMember
	}
	slots := *view.countedSlots
	if slot, hasTag := read.FindTagSlot(); hasTag {
		// go-redis sends this SCAN only to the slot's master in its cached topology.
		answered := view.ownedSlots
		if c.hasLibraryName("go-redis") {
			answered = answered.Merge(view.formerSlots)
		}
		if slots = (command.SlotRange{}); answered.FindRun(slot).Version != 0 || read.IsContinuation() {
			slots = command.SlotRange{First: slot, End: slot + 1}
		}
	}
	if operation, emptyReply := read.CompileForSlots(slots); emptyReply != nil {
		c.queueReply(emptyReply)
	} else {
		c.submitFanOut([]command.Operation{operation}, func(replies [][]byte) []byte { return slots.ConvertReply(replies[0]) })
	}
	return nil
}
