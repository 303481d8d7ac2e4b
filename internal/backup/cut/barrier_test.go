package cut

import (
	"errors"
	"maps"
	"testing"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestBarrierIsBelowEveryFrontierAndAboveEveryRevealedWrite(t *testing.T) {
	requested := Positions{0: {Epoch: 3, Timestamp: 100}}
	for name, test := range map[string]struct {
		frontiers [2]order.Position
		revealed  Positions
		// expectedEpoch is zero if the barrier is invalid.
		expectedEpoch order.Epoch
	}{
		"one epoch":            {[2]order.Position{{Epoch: 3, Timestamp: 105}, {Epoch: 3, Timestamp: 100}}, Positions{0: {Epoch: 3, Timestamp: 100}}, 3},
		"early reply":          {[2]order.Position{{Epoch: 3, Timestamp: 105}, {Epoch: 3, Timestamp: 100}}, Positions{0: {Epoch: 3, Timestamp: 101}}, 0},
		"next epoch":           {[2]order.Position{{Epoch: 4, Timestamp: 105}, {Epoch: 4, Timestamp: 100}}, Positions{0: {Epoch: 4, Timestamp: 90}}, 4},
		"two epochs":           {[2]order.Position{{Epoch: 4, Timestamp: 105}, {Epoch: 3, Timestamp: 100}}, Positions{0: {Epoch: 3, Timestamp: 90}}, 3},
		"reply of later epoch": {[2]order.Position{{Epoch: 4, Timestamp: 105}, {Epoch: 3, Timestamp: 100}}, Positions{0: {Epoch: 4, Timestamp: 90}}, 0},
		"new partition":        {[2]order.Position{{Epoch: 3, Timestamp: 105}, {Epoch: 3, Timestamp: 100}}, Positions{1: {Epoch: 1, Timestamp: 90}}, 0},
	} {
		positions, err := CheckBarrier(requested, []BarrierReport{{Frontiers: Positions{0: test.frontiers[0]}}, {Positions{0: test.frontiers[1]}, test.revealed}})
		if isInvalid := errors.Is(err, ErrEarlyReply); isInvalid != (test.expectedEpoch == 0) || !isInvalid && !maps.Equal(positions, Positions{0: {Epoch: test.expectedEpoch, Timestamp: 100}}) {
			t.Errorf("%s: CheckBarrier returns %v, %v; expected epoch %d", name, positions, err, test.expectedEpoch)
		}
	}
}
