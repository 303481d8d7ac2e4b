package partition

import (
	"context"

	"github.com/vurelia/onetrip/internal/machine"
	"github.com/vurelia/onetrip/internal/slotmap"
)

// TakeTrackedSnapshot returns a snapshot at the last checkpoint from Machine.TakeTrackedSnapshot.
// The caller closes the snapshot.
func (p *Partition) TakeTrackedSnapshot(ctx context.Context, slots slotmap.Table, previous *machine.Snapshot) (*machine.Snapshot, error) {
	return p.waitForSnapshot(ctx, func(deliver func(*machine.Snapshot, error)) {
		p.options.Machine.TakeTrackedSnapshot(slots, previous, func(snapshot *machine.Snapshot) { deliver(snapshot, nil) })
	})
}
