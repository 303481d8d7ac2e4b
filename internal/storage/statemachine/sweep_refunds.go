package statemachine

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
)

const (
	// refundScanDuration bounds one scan of a refundSearch, whose records may be on disk.
	refundScanDuration = sweepRetryDelay / 10
	// maxLateRows bounds refundSearch.lateRows. Beyond it the search starts again.
	maxLateRows = 1 << 16
)

// refundSearch finds the expired keys that have refunds, ahead of those that have none: clients see a late refund, but not
// a late removal. It examines each row of the expiry index once, and once more for each retry, so a backlog does not slow it.
//
// Invariant: each stored row of an owned key with refunds is at or after cursor, or in lateRows, queue or batches.
type refundSearch struct {
	cursor []byte
	// queue has the rows before cursor that must be examined, in ascending order.
	queue [][]byte
	// batches has the rows that were collected within sweepRetryDelay.
	batches []collectedRun
	// oldestDeadline and isBehind are the result of GetRefundBacklog.
	oldestDeadline atomic.Int64
	isBehind       atomic.Bool

	mutex sync.Mutex // guards the remaining fields, which the writer shares
	// lateRows has the rows in [start, end) that the store has received since the last scan. cursor is not after end.
	lateRows    [][]byte
	start, end  string
	mustRestart bool
}

// RefundBacklog describes the refunds that were due at the last CollectExpired, and that the store lacks.
type RefundBacklog struct {
	// OldestDeadline is zero if there are none. It may be that of an earlier key which the search has yet to examine.
	OldestDeadline order.Timestamp
	// IsBehind means that they have taken the whole limit of the call.
	IsBehind bool
}

// GetRefundBacklog is safe for concurrent use.
func (m *Machine) GetRefundBacklog() RefundBacklog {
	r := &m.sweep.refunds
	return RefundBacklog{order.Timestamp(r.oldestDeadline.Load()), r.isBehind.Load()}
}

// collectRefunds returns the storage keys of up to limit expired records with refunds, and adds their index rows to collected.
func (s *sweepState) collectRefunds(limit int) (recordKeys [][]byte) {
	r, startTime := &s.refunds, time.Now()
	from, to := command.GetExpiredRange(s.now)
	r.startScan(from, to)
	r.retireBatches(s, s.skipEmptyRange(from, to))
	var batch [][]byte
	hasCapacity := func() bool { return len(recordKeys) < limit && time.Since(startTime) < refundScanDuration }
	examineRow := func(row []byte) {
		if rowformat.IsForeignExpiryRow(row, s.slots) || !command.HasRefunds(s, row) {
			return
		}
		if row = s.collected.copyKey(row); !s.collected.containsKey(row) {
			s.collected.addOwnedKey(row, s.now)
			recordKeys = append(recordKeys, row[rowformat.ExpiryPrefixBytes:])
		}
		batch = append(batch, row)
	}
	for ; len(r.queue) > 0 && hasCapacity(); r.queue = r.queue[1:] {
		if row := r.queue[0]; bytes.Compare(row, r.cursor) < 0 && s.hasRow(row) {
			examineRow(row)
		}
	}
	next := to
	s.store.Scan(r.cursor, to, func(row, _ []byte) bool {
		if !hasCapacity() {
			next = bytes.Clone(row)
			return false
		}
		examineRow(row)
		return true
	})
	if r.cursor = next; len(batch) > 0 {
		r.batches = append(r.batches, collectedRun{s.now, batch})
	}
	r.publishBacklog(to, len(recordKeys) >= limit)
	return recordKeys
}

func (s *sweepState) hasRow(key []byte) bool {
	_, isStored := s.Get(key)
	return isStored
}

// startScan takes the rows that the writer has reported, and makes it report those in [from, to) from now on.
func (r *refundSearch) startScan(from, to []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.mustRestart || r.cursor == nil {
		r.cursor, r.queue, r.batches, r.lateRows, r.mustRestart = from, nil, nil, nil, false
	}
	if bytes.Compare(to, r.cursor) < 0 { // The time has stepped back.
		r.cursor = to
	}
	r.enqueueRows(r.lateRows)
	r.lateRows, r.start, r.end = nil, string(from), string(to)
}

func (r *refundSearch) enqueueRows(rows [][]byte) {
	if len(rows) > 0 {
		r.queue = append(r.queue, rows...)
		slices.SortFunc(r.queue, bytes.Compare)
	}
}

// retireBatches drops the leading rows of each batch that the store has deleted, as it has all rows before firstStoredRow.
// It queues what is left of the batches whose retry is due.
func (r *refundSearch) retireBatches(s *sweepState, firstStoredRow []byte) {
	kept := r.batches[:0]
	for _, batch := range r.batches {
		deletedCount, _ := slices.BinarySearchFunc(batch.keys, firstStoredRow, bytes.Compare)
		for deletedCount < len(batch.keys) && !s.hasRow(batch.keys[deletedCount]) {
			deletedCount++
		}
		if batch.keys = batch.keys[deletedCount:]; batch.isExpired(s.now) {
			r.enqueueRows(batch.keys)
		} else if len(batch.keys) > 0 {
			kept = append(kept, batch)
		}
	}
	clear(r.batches[len(kept):])
	r.batches = kept
}

// publishBacklog ends a scan up to the row to.
func (r *refundSearch) publishBacklog(to []byte, hasReachedLimit bool) {
	oldest := r.cursor
	lowerOldest := func(rows [][]byte) {
		if len(rows) > 0 && bytes.Compare(rows[0], oldest) < 0 {
			oldest = rows[0]
		}
	}
	lowerOldest(r.queue)
	for _, batch := range r.batches {
		lowerOldest(batch.keys)
	}
	var deadline order.Timestamp
	if bytes.Compare(oldest, to) < 0 {
		deadline = command.DecodeIndexedDeadline(oldest)
	}
	r.oldestDeadline.Store(int64(deadline))
	r.isBehind.Store(hasReachedLimit)
}

// observeWrites takes the rows of an applied batch that the cursor may have passed. writes is sorted.
func (r *refundSearch) observeWrites(writes []store.Write) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for row := range iterateStoredRows(writes, r.start, r.end) {
		if r.mustRestart = r.mustRestart || len(r.lateRows) == maxLateRows; r.mustRestart {
			return
		}
		r.lateRows = append(r.lateRows, []byte(row))
	}
}

// restartSearch makes the next scan start at the first row.
func (r *refundSearch) restartSearch() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.mustRestart = true
}

// setSlots restarts the search for refunds if that has skipped rows of slots.
func (s *sweepState) setSlots(slots slotmap.Table) {
	if !s.slots.Includes(slots) {
		s.refunds.restartSearch()
	}
	s.slots = slots
}
