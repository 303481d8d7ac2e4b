package partition

import (
	"context"
	"fmt"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// UseSnapshot calls use with the result of OpenView for position, and closes that. The zero position stands for the last checkpoint.
func (p *Partition) UseSnapshot(ctx context.Context, position order.Position, use func(*statemachine.Snapshot) error) error {
	snapshot, err := p.OpenView(ctx, statemachine.ViewOptions{Position: position})
	if err != nil {
		return err
	}
	defer snapshot.Close()
	return use(snapshot)
}

// OpenView returns the snapshot of statemachine.Machine.OpenView, once the replica has reached its position. The caller closes it.
func (p *Partition) OpenView(ctx context.Context, options statemachine.ViewOptions) (*statemachine.Snapshot, error) {
	return p.openViewAfter(ctx, options, func() {})
}

// openViewAfter is OpenView, and first calls prepare in the same step of the loop.
func (p *Partition) openViewAfter(ctx context.Context, options statemachine.ViewOptions, prepare func()) (*statemachine.Snapshot, error) {
	type delivery struct {
		snapshot *statemachine.Snapshot
		err      error
	}
	deliveries := make(chan delivery)
	p.inbox.addCall(func() {
		prepare()
		p.options.Machine.OpenView(options, func(snapshot *statemachine.Snapshot, err error) {
			select {
			case deliveries <- delivery{snapshot, err}:
			case <-ctx.Done():
				if err == nil {
					snapshot.Close()
				}
			}
		})
	})
	select {
	case delivered := <-deliveries:
		return delivered.snapshot, delivered.err
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for position %v: %w", options.Position, ctx.Err())
	}
}
