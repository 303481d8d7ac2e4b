package changelog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// frameSummary describes a batch, so that FindState reads only a few.
type frameSummary struct {
	offset int64
	after  order.Position
	// endTime is that of the partition's timeline after the batch.
	endTime order.Timestamp
	// requirements has the highest of each partition.
	requirements []changestream.Requirement
}

// Log is the valid prefix of a log file, as of OpenLog. A Writer may still append to the file.
type Log struct {
	Coverage Coverage
	// Corruption, unless nil, has ended the prefix before data that was durable.
	Corruption error

	base         cut.Cut
	file         *os.File
	byteCount    int64
	validBytes   int64 // the length of the prefix
	decompressor *zstd.Decoder
	frames       map[slotmap.PartitionID][]frameSummary
	// barriers are complete, and ascend. A log of cluster version 2 has none.
	barriers []*changestream.Barrier
}

// OpenLog reads and checks the log in directory, which follows base. The error wraps fs.ErrNotExist if there is none.
func OpenLog(ctx context.Context, directory string, base cut.Cut, progressOutput io.Writer) (*Log, error) {
	decompressor, err := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(changestream.MaxBatchBytes))
	if err != nil {
		return nil, err
	}
	l := &Log{base: base, decompressor: decompressor, frames: map[slotmap.PartitionID][]frameSummary{}}
	if l.file, err = os.Open(filepath.Join(directory, FileName)); err != nil {
		return nil, err
	}
	if l.byteCount, err = l.file.Seek(0, io.SeekEnd); err == nil {
		bar := progress.StartBar(progressOutput, "check changes", l.byteCount>>10, "KiB")
		err = l.indexFrames(ctx, bar)
		bar.Finish(err)
	}
	if err != nil {
		l.Close()
		return nil, fmt.Errorf("%s: %w", l.file.Name(), err)
	}
	return l, nil
}

// RequireLength sets Corruption if the prefix is shorter than syncedBytes, which were durable.
func (l *Log) RequireLength(syncedBytes int64) {
	if l.validBytes >= syncedBytes {
		return
	}
	fault := "damaged"
	if l.byteCount < syncedBytes {
		fault = "truncated"
	}
	l.Corruption = cmp.Or(l.Corruption, fmt.Errorf("%s is %s at byte %d, so the backup covers %v", l.file.Name(), fault, l.validBytes, l.Coverage))
}

// Close releases the file.
func (l *Log) Close() {
	l.decompressor.Close()
	_ = l.file.Close() // It was only read.
}

func (l *Log) indexFrames(ctx context.Context, bar *progress.Bar) error {
	lines := newTimelines(l.base)
	for offset := int64(0); ctx.Err() == nil; {
		content, nextOffset, err := l.readFrame(offset)
		if errors.Is(err, errInvalidFrame) {
			wasSynced, err := l.wasSynced(offset)
			l.barriers = lines.completeBarriers()
			if l.Coverage, l.validBytes = lines.getCoverage(), offset; wasSynced {
				l.RequireLength(offset + 1)
			}
			return err
		}
		if err == nil {
			err = l.indexFrame(lines, content, offset)
		}
		if err != nil {
			return fmt.Errorf("at byte %d: %w", offset, err)
		}
		bar.AddDone(nextOffset>>10 - offset>>10)
		offset = nextOffset
	}
	return context.Cause(ctx)
}

func (l *Log) indexFrame(lines *timelines, content []byte, offset int64) error {
	if changestream.IsBarrier(content) {
		barrier, err := changestream.DecodeBarrier(content)
		lines.addBarrier(barrier)
		return err
	}
	batch, err := changestream.DecodeBatch(content)
	if err == nil {
		err = lines.addBatch(batch)
	}
	if err == nil {
		l.frames[batch.Partition] = append(l.frames[batch.Partition], frameSummary{offset, batch.After, lines.partitions[batch.Partition].endTime, mergeRequirements(batch)})
	}
	return err
}

func mergeRequirements(batch *changestream.Batch) (merged []changestream.Requirement) {
	for index := range batch.Proposals {
		for _, required := range batch.Proposals[index].Requirements {
			if found := slices.IndexFunc(merged, func(other changestream.Requirement) bool { return other.Partition == required.Partition }); found < 0 {
				merged = append(merged, required)
			} else if merged[found].Position.IsBefore(required.Position) {
				merged[found] = required
			}
		}
	}
	return merged
}

// RaiseToRequirements raises required to the positions of the pieces of the log's transactions.
func (l *Log) RaiseToRequirements(required cut.Positions) {
	for _, frames := range l.frames {
		for _, frame := range frames {
			for _, piece := range frame.requirements {
				cut.RaisePosition(required, piece.Partition, piece.Position)
			}
		}
	}
}

// FindState returns the positions of the last barrier at or before until, and its time. A log without barriers has a state for
// until itself. Frames that are appended later do not change the result. It refuses a time outside Coverage.
func (l *Log) FindState(until time.Time) (_ cut.Positions, stateTime time.Time, _ error) {
	if l.Coverage.IsEmpty() || until.Before(l.Coverage.Start) || until.After(l.Coverage.End) {
		if l.Corruption != nil {
			return nil, until, l.Corruption
		}
		return nil, until, fmt.Errorf("the backup does not cover %s: it covers %v", until.UTC().Format(time.RFC3339Nano), l.Coverage)
	}
	if len(l.barriers) > 0 {
		barrier, err := l.findBarrier(until)
		return barrier.Positions, barrier.Time, err
	}
	positions, err := l.findDatedPositions(until)
	return positions, until, err
}

// findDatedPositions returns the highest positions that include no proposal with an effective time after until, and split no
// transaction (rule X22).
func (l *Log) findDatedPositions(until time.Time) (cut.Positions, error) {
	limit, positions := order.Timestamp(until.UnixNano()), cut.Positions{}
	for id, frames := range l.frames {
		frame := frames[slices.IndexFunc(frames, func(frame frameSummary) bool { return frame.endTime > limit })]
		end, err := l.findPrefixEnd(frame, func(p changestream.Proposal) bool { return p.Time > limit })
		if err != nil {
			return nil, err
		}
		positions[id] = end
	}
	return positions, l.excludeSplitTransactions(positions)
}

// findPrefixEnd returns the position before the first proposal of a frame that isExcluded, or else the end of that frame.
func (l *Log) findPrefixEnd(frame frameSummary, isExcluded func(changestream.Proposal) bool) (order.Position, error) {
	batch, err := l.readBatch(frame.offset)
	if err != nil {
		return order.Position{}, err
	}
	if index := slices.IndexFunc(batch.Proposals, isExcluded); index >= 0 {
		excluded := batch.Proposals[index].Position
		return order.Position{Epoch: excluded.Epoch, Timestamp: excluded.Timestamp - 1}, nil
	}
	return batch.Through, nil
}

// excludeSplitTransactions lowers positions until every included proposal has its requirements.
func (l *Log) excludeSplitTransactions(positions cut.Positions) error {
	isUnmet := func(required changestream.Requirement) bool {
		return positions[required.Partition].IsBefore(required.Position)
	}
	for isChanged := true; isChanged; {
		isChanged = false
		for id, frames := range l.frames {
			for _, frame := range frames {
				if !frame.after.IsBefore(positions[id]) || !slices.ContainsFunc(frame.requirements, isUnmet) {
					continue
				}
				end, err := l.findPrefixEnd(frame, func(p changestream.Proposal) bool { return slices.ContainsFunc(p.Requirements, isUnmet) })
				if err != nil {
					return err
				}
				if end.IsBefore(positions[id]) {
					positions[id], isChanged = end, true
				}
			}
		}
	}
	return nil
}
