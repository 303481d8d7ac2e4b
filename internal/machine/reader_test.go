package machine

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/slotmap"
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
		d.requireReply("SET {s}long "+strings.Repeat("v", 2*command.LongValueBytes), "OK")
		payload := compileLine(t, "STALEGET {s}a {s}absent {s}expired {s}b {s}deleted {s}long {s}a").Payload
		slot := command.GetSlot([]byte("s"))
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
			isStarted := d.ReadInBackground(now, payload, slots, func(reply []byte) {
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
		if d.ReadInBackground(order.Interval{}, payload, slots, func([]byte) {}) {
			t.Errorf("a read of %d bytes started behind as many changes", len(payload))
		}
	}
}
