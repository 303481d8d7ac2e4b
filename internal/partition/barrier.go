package partition

import (
	"context"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// frontierWait is a call of WaitForFrontier.
type frontierWait struct {
	ctx      context.Context
	position order.Position
	frontier chan order.Position
}

// WaitForFrontier returns the replica's frontier once that has reached the timestamp of position, in its epoch or a later one.
// No request that starts afterwards takes effect at or below the result.
func (p *Partition) WaitForFrontier(ctx context.Context, position order.Position) (order.Position, error) {
	wait := frontierWait{ctx, position, make(chan order.Position, 1)}
	p.inbox.addCall(func() { p.frontierWaits = append(p.frontierWaits, wait) })
	select {
	case frontier := <-wait.frontier:
		return frontier, nil
	case <-ctx.Done():
		return order.Position{}, ctx.Err()
	}
}

func (p *Partition) finishFrontierWaits() {
	if len(p.frontierWaits) == 0 {
		return
	}
	frontier := p.replica.GetFrontier()
	p.frontierWaits = slices.DeleteFunc(p.frontierWaits, func(wait frontierWait) bool {
		// MaxTimestamp only ends an epoch. The next one may still issue lower timestamps.
		if frontier.Epoch < wait.position.Epoch || frontier.Timestamp < wait.position.Timestamp || frontier.Timestamp == order.MaxTimestamp {
			return wait.ctx.Err() != nil
		}
		wait.frontier <- frontier
		return true
	})
}

func (p *Partition) hasFencedSlots(epoch order.Epoch) bool {
	ownership := p.replica.GetEpochOwnership(epoch)
	return ownership != nil && len(ownership.GetFencedSlots()) > 0
}
