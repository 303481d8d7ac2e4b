package command

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A row of the expiry index is stale if its record has no such time. Stores of cluster version 1 can have those for
// keys of about 4 KiB. Digests cover them, so only a proposal may remove one.

// isIndexedAt reports whether the expiry index must list stored under indexTime.
func isIndexedAt(stored *rowformat.Record, indexTime order.Milliseconds) bool {
	return indexTime == stored.Deadline || indexTime == convertToIndexTime(stored.Tombstone) || indexTime == provisionalIndexTime && stored.IsProvisional()
}

// CompileStaleRowRemoval returns the proposal that removes indexKey, if that row of the expiry index is stale in rows.
// It needs cluster version 2, and has no effect on a row that is valid when it executes.
func CompileStaleRowRemoval(rows RowReader, indexKey []byte) (operation Operation, isStale bool) {
	recordKey, indexTime := indexKey[rowformat.ExpiryPrefixBytes:], decodeIndexTime(indexKey)
	if recordKey[0] != rowformat.RowRecord || isIndexedAt(new(readRecord(rows, recordKey)), indexTime) {
		return Operation{}, false
	}
	removal := program{instructions: []registry.Instruction{{
		Opcode: registry.OpcodeRemoveStaleRow, Options: registry.OptionAmount, Amount: int64(indexTime), Words: [][]byte{bytes.Clone(rowformat.GetClientKey(recordKey))},
	}}}
	return removal.buildOperation(KindWrite, rowformat.DecodeSlot(recordKey), removal.hashClientKeys()), true
}

func (x *executor) removeStaleRow(i *registry.Instruction) {
	if e, indexTime := x.fetchEntry(i.Words[0]), order.Milliseconds(i.Amount); x.failure == nil && !isIndexedAt(&e.Record, indexTime) && indexTime != e.storedDeadline {
		x.moveExpiryRow(e.row.Key, indexTime, 0)
	}
	x.reply.WriteConstant(resp.OK)
}
