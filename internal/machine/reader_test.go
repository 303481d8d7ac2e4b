package machine

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/order"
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

func TestCheckpointReadSeesExactlyItsCheckpoint(t *testing.T) {
	for _, hasEvictedAll := range []bool{false, true} {
		d, hooked := newHookedDriver(t, smallLimits)
		hooked.tokenStore = slowLookupStore{hooked.tokenStore, hasEvictedAll}
		var reads sync.WaitGroup
		d.requireReply("SET {s}expired x PX 1", "OK")
		for round := range 10 {
			d.requireReply(fmt.Sprintf("MSET {s}a a%d {s}b b%d", round, round), "OK")
			d.Checkpoint(d.position, nil)
			d.requireReply("SET {s}a uncheckpointed", "OK")
			reads.Add(1)
			d.ReadCheckpoint(order.NewInstant(d.position.Timestamp), compileLine(t, "STALEGET {s}a {s}absent {s}expired {s}b {s}a").Payload, func(reply []byte) {
				defer reads.Done()
				if expected := fmt.Sprintf("*5\r\n$2\r\na%d\r\n$-1\r\n$-1\r\n$2\r\nb%[1]d\r\n$2\r\na%[1]d\r\n", round); string(reply) != expected {
					t.Errorf("with hasEvictedAll %t, the reply is %q; expected %q", hasEvictedAll, reply, expected)
				}
			})
		}
		reads.Wait()
	}
}
