package scheduler

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

type proposal struct {
	Entry
	timestamp order.Timestamp
	keys      []order.KeyHash
	payload   []byte
}

var endOfEpoch = order.Position{Epoch: 1, Timestamp: order.MaxTimestamp}

func (p *proposal) getItem() Item {
	return Item{order.Position{Epoch: 1, Timestamp: p.timestamp}, &p.Entry}
}

func enqueueProposal(s *Scheduler[proposal], p *proposal, hasEarlyVotes bool) {
	s.Enqueue(&Arrival[proposal]{Item: p.getItem(), Proposal: p, Keys: p.keys, HasEarlyVotes: hasEarlyVotes}, 0)
}

func requireCondition(t *testing.T, isTrue bool, expectation string) {
	t.Helper()
	if !isTrue {
		t.Fatalf("expected that %s", expectation)
	}
}

func TestSuccessorOnManyKeysIsOfferedOnce(t *testing.T) {
	table := New[proposal](1, &endOfEpoch, nil)
	first := &proposal{timestamp: 1, keys: []order.KeyHash{1, 2, 3, 4}}
	odd := &proposal{timestamp: 2, keys: []order.KeyHash{1, 3}}
	even := &proposal{timestamp: 3, keys: []order.KeyHash{2, 4}}
	for _, p := range []*proposal{first, odd, even} {
		enqueueProposal(&table, p, false)
		table.MarkCommitted(&p.Entry)
	}
	table.Dequeue(&first.Entry)
	if heads := table.candidates; !slices.Equal(heads, candidateHeap{odd.getItem(), even.getItem()}) {
		t.Errorf("Dequeue offers %d proposals; expected each of the 2 successors once", len(heads))
	}
}

// The keys overflow their buckets, the buckets grow, and the arrival numbers restart.
func TestKeyTableMatchesSortedList(t *testing.T) {
	for seed := range uint64(20) {
		random, table := rand.New(rand.NewPCG(seed, 0)), New[proposal](seed, &endOfEpoch, nil)
		table.owners.firstNumber = math.MaxInt32 - 20
		var pending []*proposal
		for _, timestamp := range random.Perm(300) {
			p := &proposal{timestamp: order.Timestamp(timestamp)}
			for range 1 + random.IntN(6) {
				p.keys = append(p.keys, order.KeyHash(1+random.Uint64N(4<<(seed%10))))
			}
			slices.Sort(p.keys)
			p.keys = slices.Compact(p.keys)
			enqueueProposal(&table, p, random.IntN(8) == 0)
			pending = append(pending, p)
			slices.SortFunc(pending, func(a, b *proposal) int { return int(a.timestamp - b.timestamp) })
			if index := random.IntN(64); index < len(pending) {
				table.Dequeue(&pending[index].Entry)
				pending = slices.Delete(pending, index, index+1)
			}
			requireQueueHeads(t, &table, pending)
		}
	}
}

func requireQueueHeads(t *testing.T, table *Scheduler[proposal], sorted []*proposal) {
	t.Helper()
	hasHead := map[order.KeyHash]bool{}
	for _, p := range sorted {
		isFirst := true
		for _, key := range p.keys {
			if queue := table.GetQueue(key); !hasHead[key] && (len(queue) == 0 || table.GetProposal(queue[0].Entry) != p) {
				t.Fatalf("the queue of key %d does not start with timestamp %d", key, p.timestamp)
			}
			isFirst, hasHead[key] = isFirst && !hasHead[key], true
		}
		if p.LeadsAllQueues() != isFirst {
			t.Fatalf("LeadsAllQueues is %t at timestamp %d; expected %t", !isFirst, p.timestamp, isFirst)
		}
	}
}
