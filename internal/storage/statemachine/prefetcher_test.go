package statemachine

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// gatedStore blocks GetMany until gate is closed.
type gatedStore struct {
	store.Store
	gate chan struct{}
}

func (s gatedStore) GetMany(keys []string, visit func(int, []byte, bool) bool) {
	<-s.gate
	s.Store.GetMany(keys, visit)
}

func TestTicketWaitsForItsRowsUntilTheTimeout(t *testing.T) {
	d, hooked := newHookedDriver(t, memoryLimits{cacheBytes: 1, rowCacheBytes: 1 << 20})
	p, gate, payload := d.overlay.prefetcher, make(chan struct{}), compileLine(t, "INCR stock").Payload
	p.store = gatedStore{p.store, gate}
	startTime := time.Now()
	first, second := d.Prefetch(nil, payload), d.Prefetch(nil, payload)
	testutil.WaitUntil(t, "the ticket times out", func() bool { return d.HasPrefetched(second) })
	if close(gate); first == 0 || second != first || time.Since(startTime) < prefetchTimeout {
		t.Fatalf("tickets %d and %d of one row ended after %v", first, second, time.Since(startTime))
	}
	testutil.WaitUntil(t, "the row arrives", func() bool { return d.HasPrefetched(first) && p.collectedTicket == first })
	if ticket := d.Prefetch(nil, payload); ticket != 0 {
		t.Fatalf("a cached row has the ticket %d", ticket)
	}
	hooked.beforeGet = func() { t.Error("the partition loop read the store") }
	d.requireReply("INCR stock", ":1")
}
