package statemachine

import (
	"bytes"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
)

const (
	// payloadsPerPageMiss is the number of payloads that a pagePrefetcher accepts after a page was not in memory.
	payloadsPerPageMiss = 1 << 16
	// Payloads past these bounds are skipped, and the partition loop reads their pages on demand.
	maxQueuedPayloads, maxQueuedPayloadBytes = 1024, 16 << 10
)

// pagePrefetcher loads the pages of collections into the store's row table. A payload does not name its pages, so
// a goroutine runs it without effect on the store's rows, while the proposal or the read waits for other sites.
// It is also the command.State of those runs, which call only Get. It affects only latency.
type pagePrefetcher struct {
	command.State
	store    store.Store
	payloads chan []byte
	// remainingCount is not positive while all recent pages were in memory, when prefetching would only cost time.
	remainingCount atomic.Int32
}

func newPagePrefetcher(rows store.Store) *pagePrefetcher {
	return &pagePrefetcher{store: rows, payloads: make(chan []byte, maxQueuedPayloads)}
}

// recordMiss notes that a row of any kind was not in memory.
func (p *pagePrefetcher) recordMiss(storageKey []byte) {
	if storageKey[0] == rowformat.RowPage {
		p.remainingCount.Store(payloadsPerPageMiss)
	}
}

func (p *pagePrefetcher) isActive() bool { return p.remainingCount.Load() > 0 }

func (p *pagePrefetcher) requestPages(payload []byte) {
	if p.isActive() && len(payload) <= maxQueuedPayloadBytes {
		p.remainingCount.Add(-1)
		select {
		case p.payloads <- bytes.Clone(payload):
		default:
		}
	}
}

func (p *pagePrefetcher) runWorker(stop <-chan struct{}) {
	for {
		select {
		case <-stop:
			return
		case payload := <-p.payloads:
			command.LoadPages(p, payload)
		}
	}
}

func (p *pagePrefetcher) Get(storageKey []byte) (value []byte, exists bool) {
	value, exists, isKnown := p.store.GetResident(nil, storageKey)
	if !isKnown {
		p.recordMiss(storageKey)
		p.store.GetMany([]string{string(storageKey)}, func(_ int, stored []byte, isStored bool) bool { // Get would not fill the row table.
			value, exists = stored, isStored
			return true
		})
	}
	return value, exists
}
