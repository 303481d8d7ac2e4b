package machine

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/store"
)

const (
	// prefetchDelay lets requests accumulate, so that one wake-up and one iterator serve many.
	prefetchDelay = 10 * time.Millisecond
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

// prefetcher reads rows from the store in sorted batches, on its own goroutine.
type prefetcher struct {
	store   store.Store
	results chan []prefetchResult
	timer   *time.Timer
	stop    chan struct{}

	mutex    sync.Mutex
	requests []*row
}

func newPrefetcher(rows store.Store) *prefetcher {
	return &prefetcher{
		store:   rows,
		results: make(chan []prefetchResult, maxPrefetchBatches),
		timer:   time.NewTimer(prefetchDelay),
		stop:    make(chan struct{}),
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
	p.requests = append(p.requests, r)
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
		p.mutex.Unlock()
		if len(requests) == 0 {
			continue
		}
		select {
		case <-p.stop:
			return
		case p.results <- p.readRows(requests):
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
		byteCount += len(value)
		return byteCount < maxPrefetchBatchBytes
	})
	return results
}
