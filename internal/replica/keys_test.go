package replica

import (
	"testing"

	"github.com/vurelia/onetrip/internal/hashindex"
	"github.com/vurelia/onetrip/internal/order"
)

func TestSuccessorOnManyKeysIsOfferedOnce(t *testing.T) {
	s := &stream{epoch: &epoch{number: 1, configuration: &Configuration{}}}
	table := keyTable{states: hashindex.New[keyState](1)}
	first := &proposal{stream: s, timestamp: 1, keys: []order.KeyHash{1, 2, 3, 4}}
	odd := &proposal{stream: s, timestamp: 2, keys: []order.KeyHash{1, 3}}
	even := &proposal{stream: s, timestamp: 3, keys: []order.KeyHash{2, 4}}
	for _, p := range []*proposal{first, odd, even} {
		table.enqueue(p, 0)
	}
	first.state = stateExecuted
	if heads := table.dequeue(first, nil); len(heads) != 2 || heads[0] != odd || heads[1] != even {
		t.Errorf("dequeue offers %d proposals; expected each of the 2 successors once", len(heads))
	}
}
