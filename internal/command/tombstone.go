package command

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A key that expires leaves its deadline in its record as a tombstone, which later writes of the key keep. Tombstones
// make the result of expiry independent of the order in which proposals remove keys (rules T10 to T12).

const (
	// TombstoneRetention is the least time for which the sweep keeps a tombstone. It exceeds the timeout of a request,
	// so that it normally covers a write with an earlier deadline that was in flight when the key expired.
	TombstoneRetention = 3 * time.Second
	// maxClearedRows bounds the keys of a proposal that clears tombstones, which may rewrite their values.
	maxClearedRows = MaxRewrittenBytes / MaxValueBytes
	// While a partition has more provisional deadlines than maxProvisionalLookups, the sweep keeps every tombstone.
	maxProvisionalLookups = 4096
)

// raiseInterval moves the interval past a deadline that another proposal has found to be in the past.
func (x *executor) raiseInterval(tombstone milliseconds) {
	if tombstone != 0 && tombstone >= x.now.earliest {
		x.now.earliest, x.now.latest = tombstone+1, max(x.now.latest, tombstone+1)
	}
}

// clearTombstones removes the tombstones up to i.amount; with optionIfLater, only those beyond the upper end.
func (x *executor) clearTombstones(i *instruction) {
	for _, e := range x.fetchProgramEntries() {
		if e.tombstone != 0 && e.tombstone <= milliseconds(i.amount) && (!i.hasOption(optionIfLater) || e.tombstone > x.now.latest) {
			e.tombstone, e.isDirty = 0, true
		}
	}
	if x.reply.writeConstant(replyOK); x.failure == nil {
		x.commitEntries()
	}
}

// CollectTombstones returns proposals that clear up to limit tombstones which no stored key can need. Rows that
// rows.Scan has visited may be hidden from its later calls; index has every row of the expiry index.
func CollectTombstones(rows RowReader, index RowScanner, now order.Timestamp, limit int) []Operation {
	bound := convertTimestamp(now.Add(-TombstoneRetention))
	if bound <= 0 || findFirstRow(index, buildTombstoneBound(0), buildTombstoneBound(bound)) == nil {
		return nil
	}
	indexKeys := scanTombstones(rows, 0, findFirstDeadline(rows, index, bound), limit)
	// The store advances between these reads. A slot that is not loading now has all of its keys in the index afterwards.
	indexKeys = slices.DeleteFunc(indexKeys, func(indexKey []byte) bool { return isSlotLoading(rows, decodeSlot(indexKey[expiryPrefixBytes:])) })
	bound = findFirstDeadline(rows, index, bound)
	return buildTombstoneSweeps(slices.DeleteFunc(indexKeys, func(indexKey []byte) bool { return decodeTombstone(indexKey) >= bound }), 0)
}

// CollectFutureTombstones returns proposals that clear up to limit tombstones beyond latest, the interval's upper end.
// Only a majority of wrong clocks leaves those, and they would expire keys early after its repair.
func CollectFutureTombstones(index RowScanner, latest order.Timestamp, limit int) []Operation {
	if latest <= 0 {
		return nil
	}
	return buildTombstoneSweeps(scanTombstones(index, convertTimestamp(latest)+1, maxTombstone, limit), optionIfLater)
}

// maxTombstone exceeds every lower end.
const maxTombstone = milliseconds(math.MaxInt64/time.Millisecond) + 1

// convertToIndexTime returns the time under which the expiry index lists a tombstone, or zero for none.
func convertToIndexTime(tombstone milliseconds) milliseconds {
	if tombstone == 0 {
		return 0
	}
	return tombstoneIndexStart + tombstone
}

// buildTombstoneBound returns the lowest possible index key of a tombstone.
func buildTombstoneBound(tombstone milliseconds) []byte {
	return appendExpiryKey(nil, tombstoneIndexStart+max(tombstone, 0), []byte{rowRecord})
}

func decodeIndexTime(indexKey []byte) milliseconds {
	return milliseconds(binary.BigEndian.Uint64(indexKey[1:]))
}

func decodeTombstone(indexKey []byte) milliseconds {
	return decodeIndexTime(indexKey) - tombstoneIndexStart
}

// scanTombstones returns the index keys of up to limit tombstones in [from, to).
func scanTombstones(index RowScanner, from, to milliseconds, limit int) (indexKeys [][]byte) {
	index.Scan(buildTombstoneBound(from), buildTombstoneBound(to), func(indexKey, _ []byte) bool {
		if len(indexKeys) == limit {
			return false
		}
		if indexKey[expiryPrefixBytes] == rowRecord {
			indexKeys = append(indexKeys, bytes.Clone(indexKey))
		}
		return true
	})
	return indexKeys
}

// findFirstRow returns the first storage key in [from, to), or nil.
func findFirstRow(scanner RowScanner, from, to []byte) (first []byte) {
	scanner.Scan(from, to, func(storageKey, _ []byte) bool {
		first = bytes.Clone(storageKey)
		return false
	})
	return first
}

// findFirstDeadline returns a time, at most bound, before which no stored key has its deadline or can be settled.
func findFirstDeadline(rows RowReader, index RowScanner, bound milliseconds) milliseconds {
	from, to := getProvisionalRange()
	rowCount := 0
	index.Scan(from, to, func(indexKey, _ []byte) bool {
		if rowCount++; rowCount > maxProvisionalLookups {
			bound = 0
		} else if stored := readRecord(rows, indexKey[expiryPrefixBytes:]); stored.isProvisional() {
			bound = min(bound, stored.provisional.minimum)
		}
		return bound > 0
	})
	if first := findFirstRow(index, to, appendExpiryKey(nil, max(bound, provisionalIndexTime+1), []byte{rowRecord})); first != nil {
		return decodeIndexTime(first)
	}
	return bound
}

// isSlotLoading reports whether a restore, an import or a slot migration may still add keys with past deadlines to slot.
func isSlotLoading(rows RowReader, slot uint16) bool {
	marker, err := getSlotMarker(rows, slot)
	return err != nil || marker.attempt != 0 && marker.state != SlotImported || isSweepPaused(rows, slot)
}

func buildTombstoneSweeps(indexKeys [][]byte, condition option) (operations []Operation) {
	slices.SortFunc(indexKeys, func(a, b []byte) int { return bytes.Compare(a[expiryPrefixBytes:], b[expiryPrefixBytes:]) })
	for batch := range slices.Chunk(indexKeys, maxClearedRows) {
		cleared := instruction{opcode: opcodeClearTombstones, options: optionAmount | condition}
		for _, indexKey := range batch {
			cleared.words = append(cleared.words, indexKey[expiryPrefixBytes+recordPrefixBytes:])
			cleared.amount = max(cleared.amount, int64(decodeTombstone(indexKey)))
		}
		sweep := program{instructions: []instruction{cleared}}
		operations = append(operations, sweep.buildOperation(KindWrite, GetSlot(cleared.words[0]), sweep.hashClientKeys()))
	}
	return operations
}

// ApplyTombstones returns the rows of a snapshot in a form that needs no tombstones, for a backup or an export.
// Its records have none, and lack the refunds that one would drop, unless keepsVoidRefunds.
func ApplyTombstones(snapshot RowScanner, legacyDelay time.Duration, keepsVoidRefunds bool) ScanFunc {
	// No tombstone is at or after bound, so most refunds need no lookup of their counter.
	bound := maxTombstone
	isDropped := func(deadline milliseconds, counter []byte) bool {
		if keepsVoidRefunds || deadline == 0 || deadline >= bound {
			return false
		}
		if findFirstRow(snapshot, buildTombstoneBound(deadline), buildTombstoneBound(bound)) == nil {
			bound = deadline
			return false
		}
		return deadline <= scanRecord(snapshot, counter).tombstone
	}
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		snapshot.Scan(from, to, func(storageKey, value []byte) bool {
			var stored record
			mayChange := storageKey[0] == rowRecord && (hasVersion(value, tombstoneRecordVersion) || hasVersion(value, incarnationRecordVersion) || Row{storageKey, value}.HasRefunds())
			if !mayChange || stored.decodeRecord(value) != nil {
				return visit(storageKey, value)
			}
			stored.delayLegacyDeadline(convertDuration(legacyDelay))
			stored.refunds = slices.DeleteFunc(stored.refunds, func(r refund) bool { return !r.isBound() && isDropped(stored.deadline, r.counter) })
			stored.tombstone = 0
			return stored.isEmpty() || visit(storageKey, stored.appendTo(nil))
		})
	}
}

// scanRecord returns the deadline, the tombstone and the incarnation of key, in a record without other fields.
func scanRecord(snapshot RowScanner, key []byte) (found record) {
	storageKey := appendRecordKey(nil, key, order.HashKey(key))
	snapshot.Scan(storageKey, append(slices.Clip(storageKey), 0), func(_, value []byte) bool {
		if stored := (record{}); stored.decodeRecord(value) == nil {
			found = record{deadline: stored.deadline, tombstone: stored.tombstone, incarnation: stored.incarnation}
		}
		return false
	})
	return found
}
