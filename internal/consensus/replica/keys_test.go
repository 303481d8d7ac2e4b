package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestSuccessorOnManyKeysIsOfferedOnce(t *testing.T) {
	s := &stream{epoch: &epoch{number: 1, configuration: &Configuration{}}}
	table := newKeyTable(1)
	first := &proposal{stream: s, timestamp: 1, keys: []order.KeyHash{1, 2, 3, 4}}
	odd := &proposal{stream: s, timestamp: 2, keys: []order.KeyHash{1, 3}}
	even := &proposal{stream: s, timestamp: 3, keys: []order.KeyHash{2, 4}}
	for _, p := range []*proposal{first, odd, even} {
		table.enqueue(p, 0)
	}
	first.state = stateExecuted
	ready := &scheduler{positions: &positions{frontier: s.epoch.getEnd()}}
	odd.state, even.state = stateCommitted, stateCommitted
	table.dequeue(first, ready.offerCandidate)
	if heads := ready.candidates; len(heads) != 2 || heads[0].proposal != odd || heads[1].proposal != even {
		t.Errorf("dequeue offers %d proposals; expected each of the 2 successors once", len(heads))
	}
}

// The keys overflow their buckets, the buckets grow, and the arrival numbers restart.
func TestKeyTableMatchesSortedList(t *testing.T) {
	for seed := range uint64(20) {
		random, table := rand.New(rand.NewPCG(seed, 0)), newKeyTable(seed)
		table.owners.firstNumber = math.MaxInt32 - 20
		s := &stream{epoch: &epoch{number: 1, configuration: &Configuration{}}}
		var pending []*proposal
		for _, timestamp := range random.Perm(300) {
			p := &proposal{stream: s, timestamp: order.Timestamp(timestamp)}
			for range 1 + random.IntN(6) {
				p.keys = normalizeKeys(append(p.keys, order.KeyHash(1+random.Uint64N(4<<(seed%10)))))
			}
			s.epoch.configuration.Scheme.EarlyVotes = random.IntN(8) == 0
			table.enqueue(p, 0)
			pending = append(pending, p)
			slices.SortFunc(pending, func(a, b *proposal) int { return a.getPosition().Compare(b.getPosition()) })
			if index := random.IntN(64); index < len(pending) {
				pending[index].state = stateAborted
				table.dequeue(pending[index], func(*proposal) {})
				pending = slices.Delete(pending, index, index+1)
			}
			requireQueueHeads(t, &table, pending)
		}
	}
}

func requireQueueHeads(t *testing.T, table *keyTable, sorted []*proposal) {
	t.Helper()
	hasHead := map[order.KeyHash]bool{}
	for _, p := range sorted {
		isFirst := true
		for _, key := range p.keys {
			if queue := table.getQueue(key); !hasHead[key] && (len(queue) == 0 || queue[0].proposal != p) {
				t.Fatalf("the queue of key %d does not start with timestamp %d", key, p.timestamp)
			}
			isFirst, hasHead[key] = isFirst && !hasHead[key], true
		}
		if p.leadsAllQueues() != isFirst {
			t.Fatalf("leadsAllQueues is %t at timestamp %d; expected %t", !isFirst, p.timestamp, isFirst)
		}
	}
}
