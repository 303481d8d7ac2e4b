package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/progress"
)

// window is a run of entries, with the progress after it.
type window struct {
	// passes holds the rows by restorePass, sorted by slot.
	passes   [2][]command.Row
	progress importProgress
	isLast   bool
}

// importEntry is a row with its index in its window.
type importEntry struct {
	command.Row
	// sortKey is the start of the storage key, which decides almost every comparison.
	sortKey uint64
	index   int
}

// importSink collects entries into windows.
type importSink struct {
	window
	entries    []importEntry
	cost       int
	now        int64 // milliseconds; the same in every run, so that the windows are identical
	maxCost    int
	rejections io.Writer
	windows    chan<- window
}

// addKey appends key to the window, unless it returns the reason why it cannot be stored.
func (s *importSink) addKey(key command.Key) error {
	row, err := command.EncodeKey(key)
	switch {
	case err != nil:
		return err
	case isObsolete(key, s.now):
		s.progress.ExpiredCount++
		row = command.Row{StorageKey: row.StorageKey}.Clone() // a deletion, which does not retain the value
	default:
		s.progress.ImportedCount++
	}
	var prefix [8]byte
	copy(prefix[:], row.StorageKey)
	s.entries = append(s.entries, importEntry{Row: row, sortKey: binary.BigEndian.Uint64(prefix[:]), index: len(s.entries)})
	s.cost += row.GetSize() + chunkRowCost
	return nil
}

// listEntry prints an entry that cannot be imported.
func (s *importSink) listEntry(location string, reason error) error {
	_, err := fmt.Fprintf(s.rejections, "%s: %v\n", location, reason)
	return err
}

// rejectEntry lists and counts an entry that cannot be imported.
func (s *importSink) rejectEntry(location string, reason error) error {
	s.progress.RejectedCount++
	return s.listEntry(location, reason)
}

// markPosition records that every entry before position was passed, and ends the window if it is full.
// An entry after position that was passed too is passed again by a resumed import.
func (s *importSink) markPosition(ctx context.Context, position sourcePosition, doneAmount int64) error {
	if s.progress.Position, s.progress.DoneAmount = position, doneAmount; s.cost < s.maxCost {
		return nil
	}
	return s.endWindow(ctx)
}

// endWindow passes on the last entry of each key.
func (s *importSink) endWindow(ctx context.Context) error {
	slices.SortFunc(s.entries, func(a, b importEntry) int {
		if a.sortKey != b.sortKey {
			return cmp.Compare(a.sortKey, b.sortKey)
		}
		return cmp.Or(bytes.Compare(a.StorageKey, b.StorageKey), b.index-a.index)
	})
	for _, entry := range slices.CompactFunc(s.entries, func(a, b importEntry) bool { return a.sortKey == b.sortKey && bytes.Equal(a.StorageKey, b.StorageKey) }) {
		pass := selectPass(entry.Row)
		s.passes[pass] = append(s.passes[pass], entry.Row)
	}
	clear(s.entries)
	s.entries, s.cost = s.entries[:0], 0
	s.progress.WindowCount++
	select {
	case s.windows <- s.window:
		s.window = window{progress: s.progress}
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// windowWriter writes one window at a time, so the last entry of a key wins.
type windowWriter struct {
	cluster *cluster
	job     *job[importProgress]
	id      string
	bar     *progress.Bar
}

func (w *windowWriter) writeWindows(ctx context.Context, windows <-chan window) error {
	var saver errgroup.Group // stores the progress during the next window
	defer func() { _ = saver.Wait() }()
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case next := <-windows:
			if err := w.writeWindow(ctx, next); err != nil {
				return err
			}
			_ = saver.Wait() // The next save replaces one that failed.
			if w.job.Progress, w.job.IsFinished = next.progress, next.isLast; next.isLast {
				return w.job.saveState(ctx, w.cluster)
			}
			saved := *w.job
			saver.Go(func() error { return saved.saveState(ctx, w.cluster) })
		}
	}
}

// writeWindow writes the keys with refunds after the others, which may be their counters.
func (w *windowWriter) writeWindow(ctx context.Context, written window) error {
	amount, rowCount := written.progress.DoneAmount-w.job.Progress.DoneAmount, len(written.passes[0])+len(written.passes[1])
	var shownAmount atomic.Int64
	showShare := func(keyCount int) {
		share := amount * int64(keyCount) / int64(rowCount)
		shownAmount.Add(share)
		w.bar.AddDone(share)
	}
	for pass, passRows := range written.passes {
		if err := w.cluster.writeRows(ctx, fmt.Sprintf("%s/%d/%d", w.id, written.progress.WindowCount, pass), passRows, showShare); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	w.bar.AddDone(amount - shownAmount.Load())
	return nil
}
