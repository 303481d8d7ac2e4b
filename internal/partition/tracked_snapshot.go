package partition

import (
	"context"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// TakeTrackedSnapshot returns a snapshot at the last checkpoint from Machine.TakeTrackedSnapshot.
// The caller closes the snapshot.
func (p *Partition) TakeTrackedSnapshot(ctx context.Context, slots slotmap.Table, previous *statemachine.Snapshot) (*statemachine.Snapshot, error) {
	return p.waitForSnapshot(ctx, func(deliver func(*statemachine.Snapshot, error)) {
		p.options.Machine.TakeTrackedSnapshot(slots, previous, func(snapshot *statemachine.Snapshot) { deliver(snapshot, nil) })
	})
}
