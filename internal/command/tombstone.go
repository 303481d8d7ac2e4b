package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A key that expires leaves its deadline in its record as a tombstone, which later writes of the key keep. Tombstones
// make the result of expiry independent of the order in which proposals remove keys (rules T10 to T12).

const (
	// TombstoneRetention is the least time for which the sweep keeps a tombstone. It exceeds the timeout of a request,
	// so that it normally covers a write with an earlier deadline that was in flight when the key expired.
	TombstoneRetention = 3 * time.Second
	// maxClearedRows bounds the keys of a proposal that clears tombstones, which may rewrite their values.
	maxClearedRows = MaxRewrittenBytes / rowformat.MaxValueBytes
	// While a partition has more provisional deadlines than maxProvisionalLookups, the sweep keeps every tombstone.
	maxProvisionalLookups = 4096
)

// raiseInterval moves the interval past a deadline that another proposal has found to be in the past. If the participants'
// times conflict, it has not passed in all of them. If they may conflict, applyExpiry refuses each key that it would expire.
func (x *executor) raiseInterval(tombstone order.Milliseconds) {
	if !x.now.isRaisedBy(tombstone) {
		return
	}
	if x.now.latest = max(x.now.latest, tombstone+1); x.now.hasDistantLowerEnds {
		x.now.uncertainTombstone = tombstone
	} else {
		x.now.earliest = tombstone + 1
	}
}

// isRaisedBy reports whether raiseInterval would change i.
func (i *interval) isRaisedBy(tombstone order.Milliseconds) bool {
	return tombstone > i.uncertainTombstone && tombstone >= i.earliest && !i.isConflicting
}

// clearTombstones removes the tombstones up to i.amount; with OptionIfLater, only those beyond the upper end.
func (x *executor) clearTombstones(i *registry.Instruction) {
	for _, e := range x.fetchProgramEntries() {
		if e.Tombstone != 0 && e.Tombstone <= order.Milliseconds(i.Amount) && (!i.HasOption(registry.OptionIfLater) || e.Tombstone > x.now.latest) {
			e.Tombstone, e.isDirty = 0, true
		}
	}
	if x.reply.WriteConstant(resp.OK); x.failure == nil {
		x.commitEntries()
	}
}

// CollectTombstones returns proposals that clear up to limit tombstones which no stored key can need. Rows that
// rows.Scan has visited may be hidden from its later calls; index has every row of the expiry index.
func CollectTombstones(rows RowReader, index rowformat.RowScanner, now order.Timestamp, limit int) []Operation {
	bound := order.ConvertTimestamp(now.Add(-TombstoneRetention))
	if bound <= 0 || rowformat.FindFirstRow(index, buildTombstoneBound(0), buildTombstoneBound(bound)) == nil {
		return nil
	}
	indexKeys := scanTombstones(rows, 0, findFirstDeadline(rows, index, bound), limit)
	// The store advances between these reads. A slot that is not loading now has all of its keys in the index afterwards.
	isLoading := cacheBySlot(rows, isSlotLoading)
	indexKeys = slices.DeleteFunc(indexKeys, func(indexKey []byte) bool {
		return isLoading(rowformat.DecodeSlot(indexKey[rowformat.ExpiryPrefixBytes:]))
	})
	bound = findFirstDeadline(rows, index, bound)
	return buildTombstoneSweeps(slices.DeleteFunc(indexKeys, func(indexKey []byte) bool { return decodeTombstone(indexKey) >= bound }), 0)
}

// CollectFutureTombstones returns proposals that clear up to limit tombstones beyond latest, the interval's upper end.
// Only a majority of wrong clocks leaves those, and they would expire keys early after its repair.
func CollectFutureTombstones(index rowformat.RowScanner, latest order.Timestamp, limit int) []Operation {
	if latest <= 0 {
		return nil
	}
	return buildTombstoneSweeps(scanTombstones(index, order.ConvertTimestamp(latest)+1, maxTombstone, limit), registry.OptionIfLater)
}

// maxTombstone exceeds every lower end.
const maxTombstone = order.Milliseconds(math.MaxInt64/time.Millisecond) + 1

// convertToIndexTime returns the time under which the expiry index lists a tombstone, or zero for none.
func convertToIndexTime(tombstone order.Milliseconds) order.Milliseconds {
	if tombstone == 0 {
		return 0
	}
	return rowformat.TombstoneIndexStart + tombstone
}

// buildTombstoneBound returns the lowest possible index key of a tombstone.
func buildTombstoneBound(tombstone order.Milliseconds) []byte {
	return rowformat.AppendExpiryKey(nil, rowformat.TombstoneIndexStart+max(tombstone, 0), []byte{rowformat.RowRecord})
}

func decodeIndexTime(indexKey []byte) order.Milliseconds {
	return order.Milliseconds(binary.BigEndian.Uint64(indexKey[1:]))
}

func decodeTombstone(indexKey []byte) order.Milliseconds {
	return decodeIndexTime(indexKey) - rowformat.TombstoneIndexStart
}

// scanTombstones returns the index keys of up to limit tombstones in [from, to).
func scanTombstones(index rowformat.RowScanner, from, to order.Milliseconds, limit int) (indexKeys [][]byte) {
	index.Scan(buildTombstoneBound(from), buildTombstoneBound(to), func(indexKey, _ []byte) bool {
		if len(indexKeys) == limit {
			return false
		}
		if indexKey[rowformat.ExpiryPrefixBytes] == rowformat.RowRecord {
			indexKeys = append(indexKeys, bytes.Clone(indexKey))
		}
		return true
	})
	return indexKeys
}

// findFirstDeadline returns a time, at most bound, before which no stored key has its deadline or can be settled.
func findFirstDeadline(rows RowReader, index rowformat.RowScanner, bound order.Milliseconds) order.Milliseconds {
	from, to := getProvisionalRange()
	rowCount := 0
	index.Scan(from, to, func(indexKey, _ []byte) bool {
		if rowCount++; rowCount > maxProvisionalLookups {
			bound = 0
		} else if stored := readRecord(rows, indexKey[rowformat.ExpiryPrefixBytes:]); stored.IsProvisional() {
			bound = min(bound, stored.Provisional.Minimum)
		}
		return bound > 0
	})
	if first := rowformat.FindFirstRow(index, to, rowformat.AppendExpiryKey(nil, max(bound, provisionalIndexTime+1), []byte{rowformat.RowRecord})); first != nil {
		return decodeIndexTime(first)
	}
	return bound
}

// isSlotLoading reports whether a restore, an import or a slot migration may still add keys with past deadlines to slot.
func isSlotLoading(rows RowReader, slot uint16) bool {
	marker, err := getSlotMarker(rows, slot)
	return err != nil || marker.attempt != 0 && marker.state != SlotImported || isSweepPaused(rows, slot)
}

func buildTombstoneSweeps(indexKeys [][]byte, condition registry.Option) (operations []Operation) {
	slices.SortFunc(indexKeys, func(a, b []byte) int {
		return bytes.Compare(a[rowformat.ExpiryPrefixBytes:], b[rowformat.ExpiryPrefixBytes:])
	})
	for batch := range slices.Chunk(indexKeys, maxClearedRows) {
		cleared := registry.Instruction{Opcode: registry.OpcodeClearTombstones, Options: registry.OptionAmount | condition}
		for _, indexKey := range batch {
			cleared.Words = append(cleared.Words, indexKey[rowformat.ExpiryPrefixBytes+rowformat.RecordPrefixBytes:])
			cleared.Amount = max(cleared.Amount, int64(decodeTombstone(indexKey)))
		}
		sweep := program{instructions: []registry.Instruction{cleared}}
		operations = append(operations, sweep.buildOperation(KindWrite, slotmap.GetSlot(cleared.Words[0]), sweep.hashClientKeys()))
	}
	return operations
}

// ApplyTombstones returns the rows of a snapshot in a form that needs no tombstones, for a backup or an export.
// Its records have none, and lack the refunds that one would drop, unless keepsVoidRefunds.
func ApplyTombstones(snapshot rowformat.RowScanner, legacyDelay time.Duration, keepsVoidRefunds bool) rowformat.ScanFunc {
	// No tombstone is at or after bound, so most refunds need no lookup of their counter.
	bound := maxTombstone
	isDropped := func(stored *rowformat.Record, counterKey []byte) bool {
		deadline, lowestDeadline := stored.Deadline, stored.GetLowestDeadline()
		if keepsVoidRefunds || deadline == 0 || lowestDeadline >= bound {
			return false
		}
		if rowformat.FindFirstRow(snapshot, buildTombstoneBound(lowestDeadline), buildTombstoneBound(bound)) == nil {
			bound = lowestDeadline
			return false
		}
		counter := rowformat.ScanRecord(snapshot, counterKey)
		return deadline <= counter.Tombstone || isEndedAfter(&counter, lowestDeadline)
	}
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		snapshot.Scan(from, to, func(storageKey, value []byte) bool {
			var stored rowformat.Record
			mayChange := storageKey[0] == rowformat.RowRecord && (len(value) > 0 && value[0]>>4 >= rowformat.TombstoneRecordVersion || rowformat.Row{StorageKey: storageKey, Value: value}.HasRefunds())
			if !mayChange || stored.DecodeRecord(value) != nil {
				return visit(storageKey, value)
			}
			stored.DelayLegacyDeadline(order.ConvertDuration(legacyDelay))
			stored.Refunds = slices.DeleteFunc(stored.Refunds, func(r rowformat.StoredRefund) bool { return !r.IsBound() && isDropped(&stored, r.Counter) })
			stored.Tombstone = 0
			return stored.IsEmpty() || visit(storageKey, stored.AppendTo(nil))
		})
	}
}
