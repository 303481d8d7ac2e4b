package backup

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// From cluster version 3 on, a following backup logs barriers, and a restore to a time selects one of them.

const (
	// replyDelaysPerInterval sets the time between barriers, so that they withhold replies for at most a fifth of the time.
	replyDelaysPerInterval = 5
	// maxPendingBarriers exceeds the requests in flight at the longest supported round trip.
	maxPendingBarriers = 16
)

// barrierLogger is safe for concurrent use.
type barrierLogger struct {
	mutex         sync.Mutex
	maxReplyDelay time.Duration
	last          changestream.Barrier
	// lastRequestTime is that of the request for last, which has every write that was acknowledged before it.
	lastRequestTime time.Time
	// lastErr is that of the latest request.
	lastErr error
}

// newBarrierLogger starts with the positions of a snapshot that has just been created.
func newBarrierLogger(positions cut.Positions) *barrierLogger {
	return &barrierLogger{maxReplyDelay: admin.MinBarrierReplyDelay, last: changestream.Barrier{Positions: positions}, lastRequestTime: time.Now()}
}

func (b *barrierLogger) getMaxReplyDelay() time.Duration {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.maxReplyDelay
}

// runBarriers returns when f.ctx ends. A request takes longer than the time between barriers, so several overlap.
func (f *follower) runBarriers() {
	pending := make(chan struct{}, maxPendingBarriers)
	for err := error(nil); err == nil; err = timer.SleepFor(f.ctx, replyDelaysPerInterval*f.barriers.getMaxReplyDelay()) {
		select {
		case pending <- struct{}{}:
			f.streams.Go(func() {
				defer func() { <-pending }()
				if err := f.logBarrier(); err != nil {
					f.cancel(err)
				}
			})
		default:
		}
	}
}

// logBarrier returns only an error of the log. A failed request leaves a longer interval between two barriers.
func (f *follower) logBarrier() error {
	b, requestTime := f.barriers, time.Now()
	request := admin.BarrierRequest{MaxReplyDelay: b.getMaxReplyDelay()}
	ctx, cancel := context.WithTimeout(f.ctx, admin.IdleTimeout)
	defer cancel()
	client, _ := f.cluster.getCurrentClient()
	created, err := client.CreateBarrier(ctx, request)
	responseTime := time.Now()

	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.lastErr = err; err != nil {
		return nil
	}
	if created.IsLate {
		b.lastErr = cut.ErrEarlyReply
		b.maxReplyDelay = min(max(b.maxReplyDelay, 2*request.MaxReplyDelay), admin.MaxBarrierReplyDelay)
		return nil
	}
	b.maxReplyDelay = max(b.maxReplyDelay-b.maxReplyDelay/8, admin.MinBarrierReplyDelay)
	for id, position := range created.Positions {
		if position.IsBefore(b.last.Positions[id]) || b.last.IsRetired(id) { // A later request has overtaken this one.
			return nil
		}
	}
	if created.NextPartition < b.last.NextPartition {
		return nil
	}
	clockError := measureClockError(created.Clocks, responseTime)
	if b.last.Time.IsZero() { // The snapshot is dated now, since only a barrier's response checks this machine's clock.
		b.last.Time = roundUpTime(b.lastRequestTime.Add(-clockError))
		if err := f.log.AppendBarrier(b.last); err != nil {
			return err
		}
	}
	barrier := changestream.Barrier{Time: roundUpTime(responseTime.Add(-created.Age - clockError)), Positions: created.Positions, NextPartition: created.NextPartition}
	if !barrier.Time.After(b.last.Time) {
		barrier.Time = b.last.Time.Add(time.Millisecond)
	}
	b.last, b.lastRequestTime = barrier, requestTime
	return f.log.AppendBarrier(barrier)
}

func roundUpTime(instant time.Time) time.Time {
	return instant.Add(time.Millisecond - 1).Truncate(time.Millisecond).UTC()
}

// measureClockError returns the duration by which localTime is outside the interval of the median partition.
func measureClockError(clocks admin.PartitionClocks, localTime time.Time) time.Duration {
	nearest := map[slotmap.PartitionID]admin.ClockBounds{}
	for id, bounds := range clocks {
		clamped := localTime.Add(min(max(0, bounds.Earliest.Sub(localTime)), bounds.Latest.Sub(localTime)))
		nearest[id] = admin.ClockBounds{Earliest: clamped, Latest: clamped}
	}
	return localTime.Sub(nearest[selectReferencePartition(nearest, localTime)].Earliest)
}

// waitForBarrier returns the time of a barrier that has every write that was acknowledged before the call.
func (b *barrierLogger) waitForBarrier(ctx context.Context) (barrierTime time.Time, _ error) {
	callTime := time.Now()
	var lastErr error
	err := timer.PollUntil(ctx, followSyncInterval/5, func() (bool, error) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		barrierTime, lastErr = b.last.Time, b.lastErr
		return !b.lastRequestTime.Before(callTime), nil
	})
	if err != nil && lastErr != nil {
		err = fmt.Errorf("no barrier was created: %w", lastErr)
	}
	return barrierTime, err
}
