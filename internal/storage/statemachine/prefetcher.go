package statemachine

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/store"
)

const (
	// prefetchDelay lets requests accumulate, so that one wake-up and one iterator serve many.
	prefetchDelay = 10 * time.Millisecond
	// prefetchTimeout is how long a command waits for its rows. The partition loop then reads them itself, so that
	// admission and the peers see a disk that does not keep up as a slow replica.
	prefetchTimeout = 100 * time.Millisecond
	// Rows past these bounds are not prefetched, and the partition loop reads them on demand.
	maxPrefetchRequests   = 32 << 10
	maxPrefetchBatchBytes = 8 << 20
	// maxPrefetchBatches bounds uncollected results. At the bound the prefetcher waits.
	maxPrefetchBatches = 8
)

type prefetchResult struct {
	row *row
	version
}

// prefetchBatch answers every request up to ticket.
type prefetchBatch struct {
	results []prefetchResult
	ticket  int64
}

// NeedsPrefetch reports whether Prefetch could read anything. The loop may call it while another goroutine executes.
func (m *Machine) NeedsPrefetch(keys []order.KeyHash, _ []byte) bool {
	return !m.store.IsResident() && (m.overlay.pages.isActive() || len(keys) == 0 || m.store.MayHaveEvicted(keys))
}

// Prefetch starts to read from disk the rows that payload, which declares keys, will need. It returns an argument for HasPrefetched,
// or 0 if the rows are in memory. It affects only latency.
func (m *Machine) Prefetch(keys []order.KeyHash, payload []byte) (ticket int64) {
	if !m.NeedsPrefetch(keys, payload) {
		return 0
	}
	o := m.overlay
	o.pages.requestPages(payload)
	o.hasFoundStoredLargeValue, o.hasFoundPendingRow = false, false
	command.VisitStorageKeys(payload, m.prefetchKey)
	if o.hasFoundStoredLargeValue {
		command.VisitReturnedRows(payload, o.prefetchLargeValue)
	}
	if !o.hasFoundPendingRow {
		return 0
	}
	return o.prefetcher.lastTicket
}

// HasPrefetched reports whether the rows of ticket have arrived or prefetchTimeout has passed. Otherwise
// it ends their prefetchDelay.
func (m *Machine) HasPrefetched(ticket int64) bool {
	p := m.overlay.prefetcher
	m.overlay.collectPrefetched()
	m.overlay.evictRows()
	if ticket <= p.collectedTicket || time.Since(p.startTime) > time.Duration(ticket)+prefetchTimeout {
		return true
	}
	p.timer.Reset(0)
	return false
}

// prefetcher reads rows from the store in sorted batches, on its own goroutine.
type prefetcher struct {
	store   store.Store
	results chan prefetchBatch
	timer   *time.Timer
	stop    chan struct{}
	// A ticket is the time of a request, in nanoseconds since startTime.
	startTime       time.Time
	collectedTicket int64 // of the last batch that the partition loop received

	mutex      sync.Mutex
	requests   []*row
	lastTicket int64 // written only by the partition loop
}

func newPrefetcher(rows store.Store) *prefetcher {
	return &prefetcher{
		store:     rows,
		startTime: time.Now(),
		results:   make(chan prefetchBatch, maxPrefetchBatches),
		timer:     time.NewTimer(prefetchDelay),
		stop:      make(chan struct{}),
	}
}

// requestRow queues r, and reports false if the queue is full.
func (p *prefetcher) requestRow(r *row) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.requests) == maxPrefetchRequests {
		return false
	}
	if len(p.requests) == 0 {
		p.timer.Reset(prefetchDelay)
	}
	p.requests, p.lastTicket = append(p.requests, r), int64(time.Since(p.startTime))
	return true
}

func (p *prefetcher) stopWorker() { close(p.stop) }

func (p *prefetcher) runWorker() {
	var requests []*row
	for {
		select {
		case <-p.stop:
			return
		case <-p.timer.C:
		}
		clear(requests)
		p.mutex.Lock()
		requests, p.requests = p.requests, requests[:0]
		ticket := p.lastTicket
		p.mutex.Unlock()
		if len(requests) == 0 {
			continue
		}
		select {
		case <-p.stop:
			return
		case p.results <- prefetchBatch{p.readRows(requests), ticket}:
		}
	}
}

func (p *prefetcher) readRows(requests []*row) []prefetchResult {
	slices.SortFunc(requests, func(a, b *row) int { return strings.Compare(a.key, b.key) })
	keys := make([]string, len(requests))
	for index, r := range requests {
		keys[index] = r.key
	}
	results := make([]prefetchResult, 0, len(requests))
	byteCount := 0
	p.store.GetMany(keys, func(index int, value []byte, exists bool) bool {
		results = append(results, prefetchResult{requests[index], newStoredVersion(keys[index], value, exists)})
		byteCount += results[index].countBytes()
		return byteCount < maxPrefetchBatchBytes
	})
	return results
}
