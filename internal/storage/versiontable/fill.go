package versiontable

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// Ticket identifies the stored rows between two flushes.
type Ticket struct{ flushed order.Position }

// GetTicket precedes the reads of stored rows whose results go to CacheRows or LoadRows.
func (t *Table) GetTicket() Ticket { return Ticket{t.published.Load().flushed} }

// CacheRows adds the stored state of each row that has no slot, whether it exists or not. No row may be Unindexed. It omits those
// that are larger than a segment. Clean then enforces the limit.
//
// It stops and reports false once a flush has finished after the ticket, because a later version of a row may then have left the table.
func (t *Table) CacheRows(ticket Ticket, rows []rowkey.Lookup) (isAccepted bool) {
	return t.visitMissingRows(ticket, rows, func(row *rowkey.Lookup) {
		if t.insertCopyLocked(row) && row.Exists && t.getClass(row.Key) == Cached {
			t.keys.removeEvictedLocked(row.Key)
		}
	})
}

// LoadRows is CacheRows for existing rows of class Cached before MarkComplete. A row that does not fit leaves its fingerprint.
func (t *Table) LoadRows(ticket Ticket, rows []rowkey.Lookup) (isAccepted bool) {
	return t.visitMissingRows(ticket, rows, func(row *rowkey.Lookup) {
		if t.arena.liveBytes+t.countIndexBytesLocked() >= t.limitBytes-t.limitBytes/segmentsPerLimit || !t.insertCopyLocked(row) {
			t.addEvictedLocked(getTag(row.Hash), row.Key)
		}
	})
}

// visitMissingRows calls visit, under the mutex, for each of rows that has no slot.
func (t *Table) visitMissingRows(ticket Ticket, rows []rowkey.Lookup, visit func(*rowkey.Lookup)) (isAccepted bool) {
	for group := range slices.Chunk(rows, prefetchCount) {
		for index := range group {
			t.getIndex(group[index].Key).prefetchBucket(getTag(group[index].Hash))
		}
		t.mutex.Lock()
		isAccepted = ticket == t.GetTicket() && !t.readers.isClosed.Load()
		for index := 0; index < len(group) && isAccepted; index++ {
			if _, _, v, _ := t.getIndex(group[index].Key).findKey(getTag(group[index].Hash), group[index].Key); v == nil {
				visit(&group[index])
			}
		}
		if t.mutex.Unlock(); !isAccepted {
			return false
		}
	}
	return true
}

func (t *Table) insertCopyLocked(row *rowkey.Lookup) (isInserted bool) {
	if computeVersionSize(len(row.Key), len(row.Value), false) > t.arena.segmentSize {
		return false
	}
	t.getIndex(row.Key).insertSlot(newSlot(getTag(row.Hash), t.appendCopyLocked(row.Key, row.Value, row.Exists)))
	return true
}

// appendCopyLocked appends the stored state of a row, which the caller's slot will name.
func (t *Table) appendCopyLocked(key, value []byte, exists bool) address {
	tail, size := &t.arena.copyTail, computeVersionSize(len(key), len(value), false)
	if !tail.hasRoom(size) {
		t.arena.openSegment(tail, size, true)
	}
	target, v := tail.allocateVersion(size)
	v.initialize(key, value, codec.SelectFlag(exists, existsFlag))
	t.arena.addLiveBytes(target, t.countLiveBytes(v))
	return target
}
