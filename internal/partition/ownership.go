package partition

import (
	"context"
	"errors"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// pollConfiguration runs poll on the loop, with the latest configuration, until it is done or fails.
func (p *Partition) pollConfiguration(ctx context.Context, poll func(*replica.Configuration) (isDone bool, err error)) error {
	return p.pollOnLoop(ctx, func() (bool, error) {
		status := p.replica.GetStatus()
		if !status.IsServing || status.Stable.Epoch > status.Configuration.Epoch {
			return false, fmt.Errorf("%w: partition %d is not serving at this node", replica.ErrNotReady, p.options.ID)
		}
		return poll(status.Configuration)
	})
}

// GetOwnership returns the Ownership of the latest epoch that this replica knows, if it serves.
func (p *Partition) GetOwnership(ctx context.Context) (*slotmap.Ownership, error) {
	return p.UpdateOwnership(ctx, func(*slotmap.Ownership) (bool, error) { return false, nil })
}

// UpdateOwnership calls change, on the loop, with a copy of the latest Ownership. If change modifies the copy
// and returns true, it requests a planned switch to the result, and calls change again. It returns the
// Ownership that change left as it is. After an error the switch may still happen, unless another comes first.
func (p *Partition) UpdateOwnership(ctx context.Context, change func(*slotmap.Ownership) (isChanged bool, err error)) (*slotmap.Ownership, error) {
	var latest *slotmap.Ownership
	err := p.pollConfiguration(ctx, func(current *replica.Configuration) (bool, error) {
		plan, changed := current.Plan, *current.Ownership
		if isChanged, err := change(&changed); err != nil || !isChanged {
			latest = current.Ownership
			return true, err
		}
		changed.Revision++
		plan.Ownership = &changed
		if err := p.replica.RequestSwitch(current.Epoch, plan); !errors.Is(err, replica.ErrNotReady) {
			return false, err
		}
		return false, nil
	})
	if err != nil {
		return nil, err
	}
	return latest, nil
}

// AdoptSlots adds imported slots to the partition's table. Concurrent calls share one switch, since the sweep
// waits for it.
func (p *Partition) AdoptSlots(ctx context.Context, slots slotmap.Table) error {
	_, err := p.UpdateOwnership(ctx, func(o *slotmap.Ownership) (bool, error) { return p.addImportedSlots(o, slots), nil })
	return err
}

// addImportedSlots reports whether o lacked any of slots. It then adds those of every pending adoption.
func (p *Partition) addImportedSlots(o *slotmap.Ownership, slots slotmap.Table) bool {
	if o.Table.Includes(slots) {
		return false
	}
	p.importedSlots = p.importedSlots.Merge(slots).SelectSlots(func(slot slotmap.Run) bool { return !o.Table.Includes(slotmap.Table{slot}) })
	o.Table = o.Table.Merge(p.importedSlots)
	return true
}

// WaitUntilSettled returns once isExpected holds for a settled Ownership: one that every later barrier reveals,
// and for whose fenced slots the last checkpoint has the final rows.
func (p *Partition) WaitUntilSettled(ctx context.Context, isExpected func(*slotmap.Ownership) bool) error {
	return p.pollConfiguration(ctx, func(*replica.Configuration) (bool, error) {
		settled := p.replica.SettleOwnership()
		return settled != nil && isExpected(settled), nil
	})
}

// WaitUntilUnblocked returns once no proposal on slots waits for a partner that has no majority.
func (p *Partition) WaitUntilUnblocked(ctx context.Context, slots slotmap.Table) error {
	return p.pollConfiguration(ctx, func(*replica.Configuration) (bool, error) {
		return !p.replica.HasStalledProposal(func(payload []byte) bool { return command.MayAccessSlots(payload, slots) }), nil
	})
}

// WaitUntilFenced is WaitUntilSettled for a revision that has fenced slots. It does not wait for suspended proposals on other slots.
func (p *Partition) WaitUntilFenced(ctx context.Context, revision uint64, slots slotmap.Table) error {
	return p.pollConfiguration(ctx, func(*replica.Configuration) (bool, error) {
		settled := p.replica.SettleFence(func(payload []byte) bool { return command.MayAccessSlots(payload, slots) })
		return settled != nil && settled.Revision >= revision, nil
	})
}

// PassBarrier returns once the last checkpoint has every write that was acknowledged before the call, and
// the replica knows every Ownership that was settled before it.
func (p *Partition) PassBarrier(ctx context.Context) error {
	read, err := command.Compile([][]byte{[]byte("DBSIZE")}, command.Options{})
	if err != nil {
		return err
	}
	outcomes := make(chan replica.Outcome, 1)
	p.inbox.addCall(func() {
		p.replica.Submit(p.now, replica.Request{IsRead: true, Payload: read.Payload, Done: func(result replica.Result) { outcomes <- result.Outcome }})
	})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case outcome := <-outcomes:
		if outcome != replica.OutcomeExecuted {
			return fmt.Errorf("%w: partition %d has no majority, or is overloaded", replica.ErrNotReady, p.options.ID)
		}
		return nil
	}
}

// UseOwnedSnapshot calls use with a snapshot, and with the slots for which it has every write that was
// acknowledged before the call. While a slot moves, no partition reports it.
func (p *Partition) UseOwnedSnapshot(ctx context.Context, use func(snapshot *statemachine.Snapshot, owned slotmap.Table) error) error {
	before, err := p.GetOwnership(ctx)
	if err == nil {
		err = p.PassBarrier(ctx)
	}
	if err != nil {
		return err
	}
	return p.UseSnapshot(ctx, order.Position{}, func(snapshot *statemachine.Snapshot) error {
		after, err := p.GetOwnership(ctx)
		if err != nil {
			return err
		}
		return use(snapshot, before.GetOwnedSlots().SelectSlots(after.Table.HasRun))
	})
}
