package dataserver

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// The rates are in write cost per second, for one partition. At maxWriteRate the unacknowledged data for
// a peer 250 ms away stays near half of the replica's send window; a full window delays the site's clients
// by a round trip. See journal/design/data-transfers.md.
const (
	minWriteRate     = 4 << 20
	initialWriteRate = 12 << 20
	maxWriteRate     = 40 << 20
	// writeBurstCost is the work that reaches a partition's loop at once, about a millisecond.
	writeBurstCost = 128 << 10
	// A round lasts until a write that started roundLength after its beginning is answered.
	roundLength = 50 * time.Millisecond
	// A round is congested if its mean latency exceeds the lowest so far by a tenth, and by minQueueDelay.
	minQueueDelay = 10 * time.Millisecond
	// pacerLifetime is the pause after which a pacer resets its rate and its latency.
	pacerLifetime = 5 * time.Second
)

// writePacer sets the rate of row writes to one partition from their latency. They wait in the same
// queues as clients' writes, so the rate falls when a processor, disk or link starts to delay those.
type writePacer struct {
	// permit admits one chunk at a time to limiter, in order of arrival.
	permit  *semaphore.Weighted
	limiter *rate.Limiter
	// isFailing means that the latest answer was an error.
	isFailing atomic.Bool

	mutex        sync.Mutex
	baseLatency  time.Duration
	hasCongested bool
	roundStart   time.Time
	totalLatency time.Duration
	sampleCount  int
}

func newWritePacer() *writePacer {
	return &writePacer{permit: semaphore.NewWeighted(1), limiter: rate.NewLimiter(initialWriteRate, writeBurstCost)}
}

// resetIfIdle precedes each chunk.
func (p *writePacer) resetIfIdle(now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now.Sub(p.roundStart) > pacerLifetime {
		p.baseLatency, p.hasCongested = 0, false
		p.startRound(now, initialWriteRate)
	}
}

func (p *writePacer) startRound(now time.Time, limit rate.Limit) {
	p.roundStart, p.totalLatency, p.sampleCount = now, 0, 0
	p.limiter.SetLimitAt(now, min(max(limit, minWriteRate), maxWriteRate))
}

// recordAnswer counts only the writes that started at the current rate. A failure is congestion.
func (p *writePacer) recordAnswer(startTime, now time.Time, isFailed bool) {
	p.isFailing.Store(isFailed)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if startTime.Before(p.roundStart) {
		return
	}
	limit := p.limiter.Limit()
	if isFailed {
		p.hasCongested = true
		p.startRound(now, limit/2)
		return
	}
	p.totalLatency, p.sampleCount = p.totalLatency+now.Sub(startTime), p.sampleCount+1
	if startTime.Sub(p.roundStart) < roundLength {
		return
	}
	latency := p.totalLatency / time.Duration(p.sampleCount)
	if p.baseLatency == 0 || latency < p.baseLatency {
		p.baseLatency = latency
	}
	switch {
	case latency > p.baseLatency+max(p.baseLatency/10, minQueueDelay):
		if limit == minWriteRate { // The delay has another cause, such as a failed site.
			p.baseLatency += (latency - p.baseLatency) / 4
		}
		p.hasCongested, limit = true, limit*0.75
	case p.hasCongested:
		limit += minWriteRate
	default:
		limit *= 1.5
	}
	p.startRound(now, limit)
}

// keepAliveFilter discards keep-alive bytes while the writes of pacer fail. A chunk that waits behind failing ones, as at
// a hung disk, then reaches the client's idle timeout.
type keepAliveFilter struct {
	pacer  *writePacer
	output io.Writer
}

func (f keepAliveFilter) Write(data []byte) (int, error) {
	if f.pacer.isFailing.Load() {
		return len(data), nil
	}
	return f.output.Write(data)
}
