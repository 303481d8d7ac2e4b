package transfer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/progress"
)

const (
	// saveInterval is the period at which a load stores its progress.
	saveInterval = time.Second
	// maxConcurrentParts bounds the parts that a load reads at once. They reach different partitions.
	maxConcurrentParts = 16
)

var errJobExpired = fmt.Errorf("it began more than %v ago, so the tokens that prevent repeated writes have expired", admin.JobLifetime)

// loadPass selects rows. The keys with refunds come last, so that every other counter exists before
// anything can be refunded to it.
type loadPass int

const (
	passWithoutRefunds loadPass = iota
	passWithRefunds
)

func selectPass(row command.Row) loadPass {
	if row.HasRefunds() {
		return passWithRefunds
	}
	return passWithoutRefunds
}

// load writes the rows of a restore or an import, each at most once in all runs of its job.
type load struct {
	cluster *cluster
	mode    command.RowMode
	parts   []part
	// scanPart visits the rows of parts[index], which must be the same in every run of the job.
	scanPart func(index int, visit func(command.Row) error) error
	// isSweepPaused is indexed by slot. The expired keys of a paused slot are removed after the load, in the
	// order of their deadlines and with all counters present.
	isSweepPaused []bool
	bar           *progress.Bar
	mutex         sync.Mutex // guards job.Progress
	job           *job
}

// writeAllRows does not mark the job as finished.
func (l *load) writeAllRows(ctx context.Context) (err error) {
	defer func() { l.bar.Finish(err) }()
	ctx, cancel := context.WithDeadlineCause(ctx, l.job.expiryTime, errJobExpired)
	defer cancel()
	var pauses []command.Row
	for slot, isPaused := range l.isSweepPaused {
		if isPaused {
			pauses = append(pauses, command.NewSweepPauseRow(uint16(slot), l.job.StartTime.Add(admin.JobLifetime).UnixMilli()))
		}
	}
	err = l.cluster.writeRows(ctx, l.job.getID()+"/pause", pauses)
	for pass := passWithoutRefunds; pass <= passWithRefunds && err == nil; pass++ {
		err = l.runPass(ctx, pass)
	}
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	for index := range pauses {
		pauses[index].Value = nil
	}
	return l.cluster.writeRows(ctx, l.job.getID()+"/resume", pauses)
}

// runPass writes the rows of one pass, and stores the progress meanwhile.
func (l *load) runPass(ctx context.Context, pass loadPass) error {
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
			saved := *l.job // The slices only grow.
			l.mutex.Unlock()
			if err := saved.saveState(ctx, l.cluster); err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

func (l *load) writeParts(ctx context.Context, pass loadPass) error {
	writtenSlots := l.job.Progress.WrittenParts[pass]
	u := l.cluster.newUploader(ctx, l.mode)
	readers, readContext := errgroup.WithContext(u.ctx)
	readers.SetLimit(min(2*l.cluster.target.PartitionCount, maxConcurrentParts))
	for _, index := range getInterleavedOrder(len(l.parts)) {
		switch listed := l.parts[index]; {
		case pass == passWithRefunds && listed.RefundCount == 0 || readContext.Err() != nil:
		case !slices.Contains(writtenSlots, listed.FirstSlot):
			readers.Go(func() error { return l.writePart(u, index, pass) })
		case pass == passWithRefunds:
			l.bar.AddSkipped(listed.RefundCount)
		default:
			l.bar.AddSkipped(listed.KeyCount - listed.RefundCount)
		}
	}
	readErr := readers.Wait()
	return cmp.Or(u.Wait(), readErr, ctx.Err())
}

// writePart starts the chunks of a part. The last one to be written records the part as finished.
func (l *load) writePart(u *uploader, index int, pass loadPass) error {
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
		return u.startChunk(fmt.Sprintf("%s/%d/%d/%d", l.job.getID(), pass, firstSlot, chunkCount), written, func(count int64) {
			keptCount.Add(count)
			l.bar.AddDone(int64(written.keyCount))
			finishStep()
		})
	}
	err := l.scanPart(index, func(row command.Row) error {
		if selectPass(row) == pass && builder.addRow(row) {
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
