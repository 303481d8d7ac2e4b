package changelog

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// spillBytes is the size from which the buffered changes of a range of slots are written to the spill file.
const spillBytes = 256 << 10

// extent locates compressed changes in the spill file.
type extent struct {
	offset              int64
	length, changeCount int
}

// bucketKey selects the changes of the slots of one range, by its first slot, that have one version.
type bucketKey struct {
	firstSlot uint16
	version   slotmap.Version
}

// bucket has the changes of one bucketKey and partition, in position order: those of extents, and then those of buffer.
type bucket struct {
	extents     []extent
	buffer      []byte
	changeCount int // of buffer
}

// partitionState is what applies to all slots of a partition.
type partitionState struct {
	tokenBound              []byte
	unixOffset, legacyDelay time.Duration
	slots                   slotVersions
	buckets                 map[bucketKey]*bucket
	// imports has each slot that the partition has imported, with its version.
	imports []slotmap.Run
}

// Replay has the changes of a Log up to some positions, divided by ranges of slots.
type Replay struct {
	log          *Log
	compressor   *zstd.Encoder
	spillFile    *os.File
	spilledBytes atomic.Int64
	// firstSlots has the first slot of the range of each slot.
	firstSlots [slotmap.SlotCount]uint16
	partitions map[slotmap.PartitionID]*partitionState
}

// PrepareReplay divides the changes through positions by ranges, which cover all slots and lie in one partition each.
// The Replay uses spillFile, which must be empty.
func (l *Log) PrepareReplay(ctx context.Context, positions cut.Positions, ranges []rowstream.SlotRange, spillFile *os.File, progressOutput io.Writer) (*Replay, error) {
	compressor, err := newCompressor()
	if err != nil {
		return nil, err
	}
	r := &Replay{log: l, compressor: compressor, spillFile: spillFile, partitions: map[slotmap.PartitionID]*partitionState{}}
	for _, slots := range ranges {
		for slot := slots.FirstSlot; slot <= slots.LastSlot; slot++ {
			r.firstSlots[slot] = slots.FirstSlot
		}
	}
	included, frameCount := map[slotmap.PartitionID][]frameSummary{}, 0
	for id, frames := range l.frames {
		end, _ := slices.BinarySearchFunc(frames, positions[id], func(frame frameSummary, position order.Position) int { return frame.after.Compare(position) })
		included[id], frameCount = frames[:end], frameCount+end
	}
	for _, id := range slices.Concat(ListPartitions(l.base), slices.Collect(maps.Keys(included))) {
		r.partitions[id] = &partitionState{slots: newSlotVersions(l.base.Slots, id), buckets: map[bucketKey]*bucket{}}
	}
	bar := progress.StartBar(progressOutput, "read changes", int64(frameCount), "batches")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for id, frames := range included {
		group.Go(func() error {
			for _, frame := range frames {
				if err := cmp.Or(context.Cause(ctx), r.addFrame(frame, positions[id])); err != nil {
					return fmt.Errorf("apply the changes at byte %d of %s: %w", frame.offset, l.file.Name(), err)
				}
				bar.AddDone(1)
			}
			return nil
		})
	}
	err = group.Wait()
	bar.Finish(err)
	return r, cmp.Or(err, r.checkImports())
}

// checkImports returns an error unless the changes have each version of each slot, up to its last.
func (r *Replay) checkImports() error {
	var imports []slotmap.Run
	for _, state := range r.partitions {
		imports = append(imports, state.imports...)
	}
	slices.SortFunc(imports, func(a, b slotmap.Run) int { return cmp.Compare(a.Version, b.Version) })
	versions := map[uint16]slotmap.Version{}
	for _, slot := range imports {
		if previous := max(versions[slot.First], r.log.base.Slots.FindRun(slot.First).Version); slot.Version > previous+1 {
			return fmt.Errorf("%s lacks the changes of slot %d between its versions %d and %d", r.log.file.Name(), slot.First, previous, slot.Version)
		}
		versions[slot.First] = slot.Version
	}
	return nil
}

func (r *Replay) addFrame(frame frameSummary, through order.Position) error {
	batch, err := r.log.readBatch(frame.offset)
	if err != nil {
		return err
	}
	state := r.partitions[batch.Partition]
	state.unixOffset, state.legacyDelay = batch.UnixOffset, batch.LegacyDelay
	for _, proposal := range batch.Proposals {
		if through.IsBefore(proposal.Position) {
			break
		}
		if state.slots.applyMarkers(&proposal, func(slot uint16, version slotmap.Version) {
			state.imports = append(state.imports, slotmap.Run{First: slot, Last: slot, Version: version})
		}) {
			continue
		}
		for index := range proposal.Changes {
			change := &proposal.Changes[index]
			if string(change.StorageKey) == rowformat.TokenBoundKey {
				state.tokenBound = slices.Clone(change.Value)
				continue
			}
			// The rows of other slots are an unfinished copy, or the deletion of a former one.
			if err = rowformat.ValidateStorageKey(change.StorageKey); err == nil && state.slots[change.GetSlot()] != 0 {
				err = r.addChange(state, change)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Replay) addChange(state *partitionState, change *changehistory.RowChange) error {
	key := bucketKey{r.firstSlots[change.GetSlot()], state.slots[change.GetSlot()]}
	b := state.buckets[key]
	if b == nil {
		b = new(bucket)
		state.buckets[key] = b
	}
	encoder := codec.NewEncoder(b.buffer)
	changehistory.SerializeRowChange(encoder, change)
	if b.buffer, b.changeCount = encoder.GetBytes(), b.changeCount+1; len(b.buffer) < spillBytes {
		return nil
	}
	compressed := r.compressor.EncodeAll(b.buffer, nil)
	offset := r.spilledBytes.Add(int64(len(compressed))) - int64(len(compressed))
	b.extents, b.buffer, b.changeCount = append(b.extents, extent{offset, len(compressed), b.changeCount}), b.buffer[:0], 0
	_, err := r.spillFile.WriteAt(compressed, offset)
	return err
}

// ScanRows visits the rows that a backup at the replay's positions would have in slots, which is one of its ranges.
// scanSnapshot visits those of the log's snapshot. It holds the rows in memory, and may run concurrently for different ranges.
func (r *Replay) ScanRows(slots rowstream.SlotRange, scanSnapshot func(visit func(rowformat.Row) error) error, visit func(rowformat.Row) error) error {
	state, rows := r.partitions[r.log.base.Slots.FindRun(slots.FirstSlot).Owner], rowMap{}
	err := scanSnapshot(func(row rowformat.Row) error {
		rows[string(row.StorageKey)] = slices.Clone(row.ShiftTimes(order.ConvertDuration(-state.unixOffset)).Value)
		return nil
	})
	for _, b := range r.listBuckets(slots.FirstSlot) {
		if err == nil {
			err = r.applyBucket(b, rows)
		}
	}
	if err != nil {
		return err
	}
	if state.tokenBound != nil {
		rows[rowformat.TokenBoundKey] = state.tokenBound
	}
	rowformat.ScanRows(command.ApplyTombstones(rowformat.RebaseDeadlines(rows.sortRows(), order.Interval{UnixOffset: state.unixOffset}), state.legacyDelay, false), slots.FirstSlot, slots.LastSlot, func(row rowformat.Row) bool {
		if err = row.Validate(); err == nil && !row.IsTransient() {
			err = visit(row.DelayLegacyDeadline(state.legacyDelay.Milliseconds()).ConvertToUnixTime(state.unixOffset).LimitRecordedReply(rowstream.MaxRowBytes))
		}
		return err == nil
	})
	return err
}

// listBuckets returns those of a range by ascending version. Two with one version have different slots.
func (r *Replay) listBuckets(firstSlot uint16) (buckets []*bucket) {
	versions := map[*bucket]slotmap.Version{}
	for _, state := range r.partitions {
		for key, b := range state.buckets {
			if key.firstSlot == firstSlot {
				buckets, versions[b] = append(buckets, b), key.version
			}
		}
	}
	slices.SortFunc(buckets, func(a, b *bucket) int { return cmp.Compare(versions[a], versions[b]) })
	return buckets
}

func (r *Replay) applyBucket(b *bucket, rows rowMap) (err error) {
	var compressed, encoded []byte
	for _, spilled := range b.extents {
		compressed = slices.Grow(compressed[:0], spilled.length)[:spilled.length]
		if _, err = r.spillFile.ReadAt(compressed, spilled.offset); err != nil {
			return err
		}
		if encoded, err = r.log.decompressor.DecodeAll(compressed, encoded[:0]); err != nil {
			return err
		}
		if err = rows.applyChanges(encoded, spilled.changeCount); err != nil {
			return err
		}
	}
	return rows.applyChanges(b.buffer, b.changeCount)
}
