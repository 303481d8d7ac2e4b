package cut

import (
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// ErrEarlyReply is wrapped by the error of CheckBarrier.
var ErrEarlyReply = errors.New("a replica has replied before every partition had passed the barrier")

// BarrierReport is what one node has observed of a barrier.
type BarrierReport struct {
	// Frontiers has a frontier of every partition, which has reached the barrier's timestamp.
	Frontiers Positions `json:"frontiers"`
	// Revealed bounds the writes that the node's replies could reveal before it had all Frontiers.
	Revealed Positions `json:"revealed"`
}

// CheckBarrier returns the positions of a barrier whose timestamps are those of requested (rule X26). reports must have one
// element of every node that can reply to a client. The writes at or below the result are then the state of one instant: each
// was requested before the last partition passed it, and no other was revealed until then.
func CheckBarrier(requested Positions, reports []BarrierReport) (Positions, error) {
	passed := Positions{}
	for id, position := range requested {
		position.Epoch = ^order.Epoch(0)
		for _, report := range reports {
			position.Epoch = min(position.Epoch, report.Frontiers[id].Epoch)
		}
		passed[id] = position
	}
	for _, report := range reports {
		for id, revealed := range report.Revealed {
			if passed[id].IsBefore(revealed) {
				return nil, fmt.Errorf("%w: partition %d has revealed position %v, above %v", ErrEarlyReply, id, revealed, passed[id])
			}
		}
	}
	return passed, nil
}
