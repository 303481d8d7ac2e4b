package command

import (
	"cmp"
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// firstCountRowLimit bounds the first pair of scans of a DBSIZE. A row counts once more for each LongValueBytes.
const firstCountRowLimit = 1024

// ReplyLongScan is the reply of Read to a KEYS, or to a DBSIZE that needs further scans. ReadSnapshot then has the reply.
const ReplyLongScan = "-OVERLOADED the keys could not be scanned in time\r\n"

// KeyCounter has the rows and the number of client keys at one checkpoint.
type KeyCounter interface {
	rowformat.RowScanner
	GetKeyCount() int64
}

// ReadSnapshot returns the reply to the KEYS or DBSIZE in payload. It may scan many rows.
func ReadSnapshot(rows KeyCounter, now order.Interval, payload []byte) (reply []byte) {
	return ApplyExpiryBounds(func(tombstone order.Milliseconds) ([]byte, ExpiryBounds) {
		return ReadSnapshotPart(rows, now, tombstone, payload)
	})
}

// ApplyExpiryBounds applies rule T11 to a listing. If a tombstone expires a listed key, it calls readListing again with that tombstone.
func ApplyExpiryBounds(readListing func(tombstone order.Milliseconds) ([]byte, ExpiryBounds)) (reply []byte) {
	reply, bounds := readListing(0)
	if bounds.HasConflict() {
		reply, _ = readListing(bounds.LatestTombstone)
	}
	return reply
}

// ReadPartitionListing is ReadSnapshotPart for one of several partitions, whose present lower end is lowerEnd. A tombstone far beyond that may be
// from a later cluster time, so the listing is refused if tombstone expires a key that the partition's own tombstones do not (rule S10).
func ReadPartitionListing(rows KeyCounter, now order.Interval, lowerEnd order.Timestamp, tombstone order.Milliseconds, payload []byte) (reply []byte, bounds ExpiryBounds) {
	if tombstone-order.ConvertTimestamp(lowerEnd) <= maxReportedTimeError {
		return ReadSnapshotPart(rows, now, tombstone, payload)
	}
	reply = ApplyExpiryBounds(func(ownTombstone order.Milliseconds) ([]byte, ExpiryBounds) {
		reply, bounds = ReadSnapshotPart(rows, now, ownTombstone, payload)
		return reply, bounds
	})
	if bounds.MergeBounds(ExpiryBounds{LatestTombstone: tombstone}); bounds.HasConflict() {
		return []byte(replyUnknownTime), ExpiryBounds{}
	}
	return reply, bounds
}

// ReadSnapshotPart is one pass of ReadSnapshot, which also omits the keys whose deadline is not after tombstone.
func ReadSnapshotPart(rows KeyCounter, now order.Interval, tombstone order.Milliseconds, payload []byte) (reply []byte, bounds ExpiryBounds) {
	x, err := acquireExecutor(nil, now, payload)
	defer x.returnToPool()
	if x.failure = err; err == nil && x.program.isSingle(registry.OpcodeListKeys) {
		x.raiseInterval(tombstone)
		bounds = x.runListKeys(&x.program.instructions[0], rows)
	} else if err == nil {
		x.runCountKeys(&x.program.instructions[0], rows, math.MaxInt)
	}
	return x.copyReply(), bounds
}

// runCountKeys replies with the number of keys in the slots that a DBSIZE names. The partition has others only during
// a slot migration, or if the router's hints are old. It scans the named slots or the others, whichever have fewer
// rows, and skips purged slots, where a scan would step over tombstones.
func (x *executor) runCountKeys(i *registry.Instruction, rows KeyCounter, maxRowLimit int) {
	if !i.HasOption(registry.OptionPattern) {
		x.reply.WriteInteger(rows.GetKeyCount())
		return
	}
	counted, err := slotmap.DecodeTable(i.Operand)
	x.failure = err
	foreign := x.listUnpurgedGaps(rows, counted)
	for rowLimit := firstCountRowLimit; rowLimit <= maxRowLimit; rowLimit *= 2 {
		if keyCount, isComplete := x.scanKeyCount(rows, foreign, rowLimit); isComplete {
			x.reply.WriteInteger(rows.GetKeyCount() - keyCount)
			return
		}
		if keyCount, isComplete := x.scanKeyCount(rows, counted, rowLimit); isComplete {
			x.reply.WriteInteger(keyCount)
			return
		}
	}
	x.reply.WriteConstant(ReplyLongScan)
}

// listUnpurgedGaps returns the slots outside counted that are not purged.
func (x *executor) listUnpurgedGaps(rows rowformat.RowScanner, counted slotmap.Table) slotmap.Table {
	gaps := slices.DeleteFunc(counted.FillGaps(), func(run slotmap.Run) bool { return run.Version != 0 })
	if len(gaps) == 0 {
		return nil
	}
	markers, err := scanSlotMarkers(rows)
	if x.failure = cmp.Or(x.failure, err); len(markers) == 0 {
		return gaps
	}
	return gaps.SelectSlots(func(slot slotmap.Run) bool { return markers[slot.First].state != SlotPurged })
}

// scanKeyCount counts the keys of slots, unless they have more than rowLimit rows.
func (x *executor) scanKeyCount(rows rowformat.RowScanner, slots slotmap.Table, rowLimit int) (keyCount int64, isComplete bool) {
	for _, run := range slots {
		scanRecords(rows, run, func(_, encoded []byte) bool {
			var stored rowformat.Record
			if x.failure = cmp.Or(x.failure, stored.DecodeRecord(encoded)); stored.HasValue {
				keyCount++
			}
			rowLimit -= 1 + len(encoded)/rowformat.LongValueBytes
			return rowLimit >= 0
		})
		if rowLimit < 0 {
			return 0, false
		}
	}
	return keyCount, true
}

func scanRecords(rows rowformat.RowScanner, run slotmap.Run, visit func(storageKey, encoded []byte) bool) {
	rows.Scan(rowformat.AppendSlotPrefix(nil, rowformat.RowRecord, run.First), rowformat.AppendSlotPrefix(nil, rowformat.RowRecord, run.Last+1), visit)
}
