package statemachine

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// slowLookupStore delays GetResident, and with hasEvictedAll makes it fail.
type slowLookupStore struct {
	tokenStore
	hasEvictedAll bool
}

func (s slowLookupStore) GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	if s.hasEvictedAll {
		return buffer, false, false
	}
	if strings.HasSuffix(string(key), "absent") {
		time.Sleep(10 * time.Millisecond)
	}
	return s.tokenStore.GetResident(buffer, key)
}

func TestBackgroundReadSeesExactlyTheWritesBeforeIt(t *testing.T) {
	for _, hasEvictedAll := range []bool{false, true} {
		d, hooked := newHookedDriver(t, smallLimits)
		hooked.tokenStore = slowLookupStore{hooked.tokenStore, hasEvictedAll}
		var reads sync.WaitGroup
		d.requireReply("SET {s}expired x PX 1", "OK")
		d.requireReply("SET {s}long "+strings.Repeat("v", 2*rowformat.LongValueBytes), "OK")
		payload := compileLine(t, "STALEGET {s}a {s}absent {s}expired {s}b {s}deleted {s}long {s}a").Payload
		slot := slotmap.GetSlot([]byte("s"))
		slots := slotmap.Table{{First: slot, Last: slot, Version: 1}}
		for round := range 10 {
			d.requireReply(fmt.Sprintf("MSET {s}a %d {s}b %[1]d {s}deleted %[1]d", round), "OK")
			d.Checkpoint(d.position, nil)
			for _, line := range []string{"INCR {s}a", "INCR {s}a", "DEL {s}deleted", "APPEND {s}long w"} {
				d.requireReply(line, ":")
			}
			now := order.NewInstant(d.position.Timestamp)
			expected, _ := d.Read(now, payload)
			reads.Add(1)
			isStarted := d.ReadInBackground(d.position, now, payload, slots, func(reply []byte) {
				defer reads.Done()
				if string(reply) != string(expected) {
					t.Errorf("with hasEvictedAll %t, the reply is %.80q; expected %.80q", hasEvictedAll, reply, expected)
				}
			})
			if !isStarted {
				t.Fatal("the read did not start")
			}
		}
		reads.Wait()
		for range payload {
			d.requireReply("INCR {s}a", ":")
		}
		if d.ReadInBackground(d.position, order.Interval{}, payload, slots, func([]byte) {}) {
			t.Errorf("a read of %d bytes started behind as many changes", len(payload))
		}
	}
}

// Each round reads at every position since the last checkpoint. The store has applied that checkpoint in every other round.
func TestStaleReadIgnoresChangesAbovePosition(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	payload := compileLine(t, "STALEGET {s}a {s}b {s}long {s}"+strings.Repeat("k", 1000)).Payload
	slot := slotmap.GetSlot([]byte("s"))
	now, expectedReplies := order.NewInstant(d.position.Timestamp), map[order.Position]string{}
	for round := range 12 {
		var positions []order.Position
		replacement := "SET {s}long " + strings.Repeat(fmt.Sprint(round), 2*rowformat.LongValueBytes)
		for _, line := range []string{"INCR {s}a", "APPEND {s}long w", "SET {s}b x", replacement, "INCR {s}a", "DEL {s}b", "APPEND {s}long v"} {
			d.executeOperation(compileLine(t, line))
			reply, _ := d.Read(now, payload)
			expectedReplies[d.position], positions = string(reply), append(positions, d.position)
		}
		checkpointed := positions[round%len(positions)]
		if d.Checkpoint(checkpointed, nil); round%2 == 0 {
			d.waitUntilApplied()
		}
		for position, expected := range expectedReplies {
			if position.IsBefore(checkpointed) {
				continue
			}
			replies := make(chan []byte, 2)
			replies <- d.ReadThrough(position, now, payload)
			d.ReadInBackground(position, now, payload, slotmap.Table{{First: slot, Last: slot}}, func(reply []byte) { replies <- reply })
			for range cap(replies) {
				if reply := testutil.ReceiveValue(t, replies); string(reply) != expected {
					t.Fatalf("in round %d, the reply at %v is %.60q; expected %.60q", round, position, reply, expected)
				}
			}
		}
	}
}

// halfEvictedStore holds only the keys that end in an even digit in memory.
type halfEvictedStore struct{ tokenStore }

func (s halfEvictedStore) GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	if key[len(key)-1]%2 == 1 {
		return buffer, false, false
	}
	value, exists := s.Get(string(key))
	return append(buffer, value...), exists, true
}

// Each resident row is long and has a short value, so the overlay caches it whole, and evicts the placeholders of the others.
func TestLargeReadCountsOnlyCachedRows(t *testing.T) {
	const keyCount = 200
	d, hooked := newHookedDriver(t, memoryLimits{1, 32 << 10})
	d.executeInBatches(formatLines("SET {k}%d "+strings.Repeat("v", rowformat.LongValueBytes-1), keyCount), keyCount)
	hooked.tokenStore = halfEvictedStore{hooked.tokenStore}
	d.requireReply("EXISTS"+strings.Join(formatLines(" {k}%d", keyCount), ""), fmt.Sprint(":", keyCount))
	queuedBytes := 0
	for r := d.overlay.oldestCached; r != nil; r = r.nextCached {
		queuedBytes += r.getSize()
	}
	if d.overlay.cachedBytes != queuedBytes {
		t.Errorf("cachedBytes is %d; the eviction queue has %d bytes", d.overlay.cachedBytes, queuedBytes)
	}
}
