package partition

import (
	"context"
	"time"

	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// UseSalvageSnapshot calls use with the most advanced snapshot that needs no majority. Unless id is zero, that stays pinned for lease.
func (p *Partition) UseSalvageSnapshot(ctx context.Context, id PinID, lease time.Duration, use func(*statemachine.Snapshot) error) error {
	snapshot, err := p.waitForSnapshot(ctx, func(deliver func(*statemachine.Snapshot, error)) {
		p.replica.PrepareSalvage()
		p.options.Machine.TakeSalvageSnapshot(func(snapshot *statemachine.Snapshot) { deliver(snapshot, nil) })
	})
	if err != nil {
		return err
	}
	pin := &Pin{Snapshot: snapshot}
	pin.referenceCount.Store(1)
	defer pin.releaseReference()
	if id != 0 {
		p.pins.addPin(id, pin, lease)
	}
	return use(snapshot)
}
