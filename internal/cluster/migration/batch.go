package migration

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The range of slots that SelectBatch scans at once grows until it has 1/maxRangeFraction of a batch.
const maxRangeFraction = 32

// Limits bounds a batch: the slots that one attempt copies and one epoch fences. A batch costs about a second of round trips,
// whatever its size. If the coordinator fails during the fence, its successor reads the batch's rows while their commands wait.
type Limits struct {
	// FencedSlotCount is divided among the sources. It bounds the slots that are paused at one time.
	FencedSlotCount int
	// A batch ends at the slot that takes it to rowCount or byteCount.
	rowCount, byteCount int
	// AllowsSeveralFences lets a batch be fenced before the previous one has been purged.
	AllowsSeveralFences bool
}

// GetLimits returns the limits under clusterVersion. Release 0.5.0, which may take over a migration under cluster version 2,
// takes all fenced slots for one batch, and compares them in a fixed number of buckets.
func GetLimits(clusterVersion formats.Cluster) Limits {
	if clusterVersion < formats.Cluster3 {
		return Limits{FencedSlotCount: 256, rowCount: 32 << 10, byteCount: 8 << 20}
	}
	return Limits{FencedSlotCount: 1024, rowCount: 384 << 10, byteCount: 96 << 20, AllowsSeveralFences: true}
}

// ReduceForFirstBatch returns the limits of a coordinator's first batch. It is small, so that even a short term moves slots.
func (l Limits) ReduceForFirstBatch() Limits {
	l.rowCount, l.byteCount = min(l.rowCount, 64<<10), min(l.byteCount, 16<<20)
	return l
}

// SelectBatch returns the first slots of departing, which is not empty: from 1 to slotLimit, with one destination.
func (l Limits) SelectBatch(rows rowformat.RowScanner, departing slotmap.Table, slotLimit int) (batch slotmap.Table) {
	// A scan reads a block of each run of the token table, so it covers a range of slots. A range that fills the batch is bisected.
	remainingRows, remainingBytes, rangeLength, isBisecting := l.rowCount, l.byteCount, 1, false
	for _, run := range departing.SelectOwner(departing[0].Owner) {
		for run.First <= run.Last && slotLimit > 0 {
			scanned := run
			scanned.Last = run.First + uint16(min(rangeLength, slotLimit, run.CountSlots())-1)
			rowCount, byteCount, isFull := 0, 0, false
			rowformat.ScanRows(rows, scanned.First, scanned.Last, func(row rowformat.Row) bool {
				rowCount, byteCount = rowCount+1, byteCount+row.GetSize()
				isFull = rowCount >= remainingRows || byteCount >= remainingBytes
				return !isFull
			})
			if isFull && scanned.CountSlots() == 1 {
				return batch.Append(scanned)
			} else if isFull {
				rangeLength, isBisecting = scanned.CountSlots()/2, true
				continue
			}
			batch, run.First, slotLimit = batch.Append(scanned), scanned.Last+1, slotLimit-scanned.CountSlots()
			remainingRows, remainingBytes = remainingRows-rowCount, remainingBytes-byteCount
			if !isBisecting && rowCount < l.rowCount/maxRangeFraction && byteCount < l.byteCount/maxRangeFraction {
				rangeLength = min(2*rangeLength, slotmap.SlotCount)
			}
		}
	}
	return batch
}
