package partition

import (
	"context"
	"time"

	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// UseSalvageSnapshot calls use with the most advanced snapshot that needs no majority. Unless id is zero, that stays pinned for lease.
func (p *Partition) UseSalvageSnapshot(ctx context.Context, id PinID, lease time.Duration, use func(*statemachine.Snapshot) error) error {
	snapshot, err := p.openViewAfter(ctx, statemachine.ViewOptions{IncludesSuspended: true}, func() { p.replica.PrepareSalvage() })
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
