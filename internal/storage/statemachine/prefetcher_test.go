package statemachine

import (
	"fmt"
	"sync"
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
	testutil.WaitUntil(t, "the ticket times out", func() bool { return d.HasPrefetched(second, true) })
	if close(gate); first == 0 || second != first || time.Since(startTime) < prefetchTimeout {
		t.Fatalf("tickets %d and %d of one row ended after %v", first, second, time.Since(startTime))
	}
	testutil.WaitUntil(t, "the row arrives", func() bool { return d.HasPrefetched(first, true) && p.collectedTicket == first })
	if ticket := d.Prefetch(nil, payload); ticket != 0 {
		t.Fatalf("a cached row has the ticket %d", ticket)
	}
	hooked.beforeGet = func() { t.Error("the partition loop read the store") }
	d.requireReply("INCR stock", ":1")
}

func TestReadWaitsBeyondTheTimeoutAndIsWokenByItsRows(t *testing.T) {
	d, _ := newHookedDriver(t, memoryLimits{cacheBytes: 1, rowCacheBytes: 1 << 20})
	p, gate, wakeUps := d.overlay.prefetcher, make(chan struct{}), make(chan struct{}, 16)
	p.store = gatedStore{p.store, gate}
	d.SetPrefetchListener(func() { wakeUps <- struct{}{} })
	ticket := d.Prefetch(nil, compileLine(t, "GET stock").Payload)
	testutil.WaitUntil(t, "a proposal's ticket times out", func() bool { return d.HasPrefetched(ticket, true) })
	hasTimedOut := d.HasPrefetched(ticket, false)
	if close(gate); hasTimedOut {
		t.Fatal("a read's ticket has timed out")
	}
	if testutil.ReceiveValue(t, wakeUps); !d.HasPrefetched(ticket, false) {
		t.Fatal("the listener was called before the rows had arrived")
	}
}

func TestPrefetcherIsBackloggedOnlyWhileALongQueueWaits(t *testing.T) {
	d, _ := newHookedDriver(t, memoryLimits{cacheBytes: 1, rowCacheBytes: 1 << 20})
	p, gate := d.overlay.prefetcher, make(chan struct{})
	p.store = gatedStore{p.store, gate}
	openGate := sync.OnceFunc(func() { close(gate) })
	defer openGate()
	requestRow := func(index int) { d.Prefetch(nil, compileLine(t, fmt.Sprint("GET key", index)).Payload) }
	requestRow(-1)
	testutil.WaitUntil(t, "the first row is being read", func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return len(p.requests) == 0
	})
	for index := range minBackloggedRequests {
		requestRow(index)
	}
	if time.Sleep(2 * maxPrefetchQueueDelay); d.IsPrefetchBacklogged() {
		t.Fatalf("%d queued rows are a backlog", minBackloggedRequests)
	}
	requestRow(minBackloggedRequests)
	testutil.WaitUntil(t, "the queue is a backlog", d.IsPrefetchBacklogged)
	openGate()
	testutil.WaitUntil(t, "the backlog ends", func() bool { return !d.IsPrefetchBacklogged() })
}
