package router

import (
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
)

// A script may access any key of its slots, so it follows each spanningRead with one of those slots, and no other.
// A deferred script precedes each later operation in its slots.

// slotReadIndex has a session's unfinished reads by slot.
// It exists from the session's first script behind a read until its last read is finished.
type slotReadIndex map[uint16]map[*spanningRead]struct{}

// listAccessedSlots includes the slot that a script without keys claims. It may list a slot twice.
func listAccessedSlots(operation *command.Operation) []uint16 {
	return append(slices.Clip(command.ListSlots(operation.Payload)), operation.Slot)
}

// listRegisteredKeys returns the keys of read in spanningReads. A deferred script also has the markers that listConflictingKeys returns.
func (read *spanningRead) listRegisteredKeys() []order.KeyHash {
	if read.operation.HasScript {
		return append(appendSlotMarkers(&read.operation, false, true), order.GetSlotKey(read.operation.Slot))
	}
	return read.operation.Keys
}

// listReadsInSlots returns the unfinished reads of session that script must follow, possibly with duplicates.
func (c *core) listReadsInSlots(session operation.Session, script *command.Operation) (reads []*spanningRead) {
	index := c.slotReadIndexes[session]
	if index == nil {
		index = slotReadIndex{}
		c.slotReadIndexes[session] = index
		for _, read := range slices.Compact(slices.SortedFunc(maps.Values(c.spanningReads[session]), compareReads)) {
			index.addRead(read)
		}
	}
	for _, slot := range listAccessedSlots(script) {
		reads = slices.AppendSeq(reads, maps.Keys(index[slot]))
	}
	return reads
}

// addRead does nothing if index is nil.
func (index slotReadIndex) addRead(read *spanningRead) {
	if index == nil {
		return
	}
	for _, slot := range listAccessedSlots(&read.operation) {
		if index[slot] == nil {
			index[slot] = map[*spanningRead]struct{}{}
		}
		index[slot][read] = struct{}{}
	}
}

// removeRead does nothing if index is nil.
func (index slotReadIndex) removeRead(read *spanningRead) {
	if index == nil {
		return
	}
	for _, slot := range listAccessedSlots(&read.operation) {
		if delete(index[slot], read); len(index[slot]) == 0 {
			delete(index, slot)
		}
	}
}
