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

var (
	errNotMember    = errors.New("ERR this node is not a member of the cluster; reload the client's topology")
	errRangeChanged = errors.New("ERR the slot range of this shard address has changed, or the cursor is from another node; repeat DBSIZE, or SCAN from cursor 0, at every master")
)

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

// selectShardSlots returns the slots that read covers at the shard address.
func (c *connection) selectShardSlots(read command.RangeRead) (command.SlotRange, error) {
	view := c.server.view.Load()
	if view.countedSlots == nil {
		return command.SlotRange{}, errNotMember
	}
	// node-redis sends a tagged SCAN to every master. Another library may send it only to the slot's master in a
	// cached topology. SCAN may repeat keys but must not omit them, so each node that may have been that master answers.
	if slot, hasTag := read.FindTagSlot(); hasTag && !c.hasLibraryName("node-redis") {
		if view.foreignSlots.FindRun(slot).Version != 0 && !read.IsContinuation() {
			return command.SlotRange{}, nil
		}
		return command.SlotRange{First: slot, End: slot + 1}, nil
	}
	// The client may combine this reply with those that other nodes gave before the ranges changed.
	previous := c.countedSlots
	c.countedSlots = view.countedSlots
	if previous != nil && *previous != *view.countedSlots || read.HasCursorOutside(*view.countedSlots) {
		return command.SlotRange{}, errRangeChanged
	}
	return *view.countedSlots, nil
}

// submitShardRead runs DBSIZE or SCAN on a connection to the shard address.
func (c *connection) submitShardRead(spec *command.Spec, arguments [][]byte) error {
	read, err := command.ParseRangeRead(spec, arguments)
	if err != nil {
		return err
	}
	slots, err := c.selectShardSlots(read)
	if err != nil {
		return err
	}
	if operation, emptyReply := read.CompileForSlots(slots); emptyReply != nil {
		c.queueReply(emptyReply)
	} else {
		c.submitFanOut([]command.Operation{operation}, func(replies [][]byte) []byte { return slots.ConvertReply(replies[0]) })
	}
	return nil
}
