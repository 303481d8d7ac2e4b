package partition

import (
	"context"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

// ListPinnedKeys answers a part of a KEYS or DBSIZE from pin, which must have a complete copy of the part's slots.
// It omits the keys that had expired at expiryTime, or that tombstone expires unless it is beyond the upper end.
// command.ReadPartitionListing can refuse instead. A reply with keys has passed command.AddExpiryBounds.
func (p *Partition) ListPinnedKeys(ctx context.Context, pin *Pin, expiryTime order.Timestamp, tombstone order.Milliseconds, payload []byte) operation.Reply {
	if configuration := p.GetStatus().Configuration; configuration.IsRestoring() || configuration.IsRestoreUnknown() {
		return operation.ReplyRestoring
	}
	select {
	case p.backgroundReads.scanSemaphore <- struct{}{}:
		defer func() { <-p.backgroundReads.scanSemaphore }()
	case <-ctx.Done():
		return p.refuseForLoad(flowcontrol.CauseDeadline)
	}
	var now order.Interval
	if err := p.pollOnLoop(ctx, func() (bool, error) { now = p.interval; return tombstone == 0 || now.Latest != 0, nil }); err != nil {
		return p.refuseForLoad(flowcontrol.CauseDeadline)
	}
	if tombstone > order.ConvertTimestamp(now.Latest) { // It is from a partition whose cluster time is ahead (rule S10).
		tombstone = 0
	}
	lowerEnd := now.Earliest
	now.Earliest = min(lowerEnd, expiryTime)
	return p.scanSnapshot(ctx, pin.Snapshot, now, func(rows command.KeyCounter, now order.Interval) []byte {
		return command.AddExpiryBounds(command.ReadPartitionListing(rows, now, lowerEnd, tombstone, payload))
	})
}
