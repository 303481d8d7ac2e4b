package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// saveInterval is the period at which a load stores its progress.
	saveInterval = time.Second
	// maxConcurrentParts bounds the parts that a load reads at once. They reach different partitions.
	maxConcurrentParts = 16
)

var errJobExpired = fmt.Errorf("it began more than %v ago, so the tokens that prevent repeated writes have expired", admin.JobLifetime)

var errKeysKept = errors.New("the cluster has kept keys that clients wrote")

// partScan visits the rows of the part with index, which must be the same in every run of a job.
type partScan func(index int, visit func(rowformat.Row) error) error

// load writes the rows of a restore or an import, each at most once in all runs of its job. The first pass of scanPart has the
// rows without refunds, so that those counters exist before anything can be refunded to them.
type load struct {
	cluster  *cluster
	mode     command.RowMode
	parts    []part
	scanPart partScan
	// Each of pageScans is one pass before those of scanPart, so that no record precedes its pages. Every replica
	// executes them in that order, since all writes of a slot declare its fence row.
	pageScans []partScan
	// counters is empty in a restore, which pauses the sweep instead.
	counters counterPlan
	// keepsDifferingKeys and replaceableContents form the chunks' command.RowConditions.
	keepsDifferingKeys  bool
	replaceableContents map[order.KeyHash]uint64
	// stopsAfterKeptKey ends the load with errKeysKept after a pass that has kept a key, since later passes may refund to it.
	stopsAfterKeptKey bool
	bar               *progress.Bar
	mutex             sync.Mutex // guards job.Progress
	job               *job
}

// writeAllRows does not mark the job as finished.
func (l *load) writeAllRows(ctx context.Context) (err error) {
	defer func() { l.bar.Finish(err) }()
	if l.job.canExpire() {
		var cancel func()
		ctx, cancel = context.WithDeadlineCause(ctx, l.job.expiryTime, errJobExpired)
		defer cancel()
	}
	for pass := range len(l.pageScans) + l.counters.getLastPass() + 1 {
		if pass == len(l.job.Progress.WrittenParts) {
			l.job.Progress.WrittenParts = append(l.job.Progress.WrittenParts, nil)
		}
		if err := l.runPass(ctx, pass); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		if l.stopsAfterKeptKey && l.job.Progress.KeptCount > 0 {
			return errKeysKept
		}
	}
	return nil
}

// runPass writes the rows of one pass, and stores the progress meanwhile.
func (l *load) runPass(ctx context.Context, pass int) error {
	group, ctx := errgroup.WithContext(ctx)
	finished := make(chan struct{})
	group.Go(func() error {
		defer close(finished)
		return l.writeParts(ctx, pass)
	})
	group.Go(func() error {
		for {
			select {
			case <-finished:
				return nil
			case <-time.After(saveInterval):
			}
			l.mutex.Lock()
			saved := *l.job
			saved.Progress.WrittenParts = slices.Clone(saved.Progress.WrittenParts) // Its elements only grow.
			l.mutex.Unlock()
			if err := saved.saveState(ctx, l.cluster); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

func (l *load) writeParts(ctx context.Context, pass int) error {
	writtenSlots := l.job.Progress.WrittenParts[pass]
	u := l.cluster.newUploader(ctx, l.job.getWriteFence(), l.mode)
	readers, readContext := errgroup.WithContext(u.ctx)
	readers.SetLimit(min(2*l.cluster.target.PartitionCount, maxConcurrentParts))
	for _, index := range getInterleavedOrder(len(l.parts)) {
		keyPass, keyCount := pass-len(l.pageScans), int64(0)
		if keyPass >= 0 {
			keyCount = l.counters.countPassKeys(l.parts[index], keyPass)
		}
		switch {
		case keyPass > 0 && keyCount == 0 || readContext.Err() != nil:
		case !slices.Contains(writtenSlots, l.parts[index].FirstSlot):
			readers.Go(func() error { return l.writePart(u, index, pass) })
		default:
			l.bar.AddSkipped(keyCount)
		}
	}
	readErr := readers.Wait()
	return cmp.Or(u.Wait(), readErr, ctx.Err())
}

func (l *load) scanPass(index, pass int, visit func(rowformat.Row) error) error {
	if pass < len(l.pageScans) {
		return l.pageScans[pass](index, visit)
	}
	return l.scanPart(index, func(row rowformat.Row) error {
		if l.counters.selectPass(row) != pass-len(l.pageScans) {
			return nil
		}
		return visit(row)
	})
}

// writePart starts the chunks of a part. The last one to be written records the part as finished.
func (l *load) writePart(u *uploader, index int, pass int) error {
	firstSlot := l.parts[index].FirstSlot
	var pendingCount, keptCount atomic.Int64
	pendingCount.Add(1) // for the scan
	finishStep := func() {
		if pendingCount.Add(-1) == 0 {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.job.Progress.WrittenParts[pass] = append(l.job.Progress.WrittenParts[pass], firstSlot)
			l.job.Progress.KeptCount += keptCount.Load()
		}
	}
	var builder chunkBuilder
	chunkCount := 0
	startChunk := func() error {
		chunkCount++
		pendingCount.Add(1)
		written := builder.takeChunk()
		written.CounterDeadlines, written.KeepsDifferingKeys = sortCounterDeadlines(written.CounterDeadlines), l.keepsDifferingKeys
		return u.startChunk(fmt.Sprintf("%s/%d/%d/%d", l.job.getID(), pass, firstSlot, chunkCount), written, func(count int64) {
			keptCount.Add(count)
			l.bar.AddDone(int64(written.keyCount))
			finishStep()
		})
	}
	err := l.scanPass(index, pass, func(row rowformat.Row) error {
		if len(l.replaceableContents) > 0 && row.StorageKey[0] == rowformat.RowRecord {
			nameHash := order.HashKey(row.GetKeyName())
			if contentHash, isReplaceable := l.replaceableContents[nameHash]; isReplaceable {
				builder.AddReplaceableKey(command.ReplaceableKey{NameHash: nameHash, ContentHash: contentHash})
			}
		}
		if builder.CounterDeadlines = l.counters.appendDeadlines(builder.CounterDeadlines, row); builder.addRow(row) {
			return startChunk()
		}
		return nil
	})
	if err == nil && !builder.isEmpty() {
		err = startChunk()
	}
	if err == nil {
		finishStep()
	}
	return err
}
