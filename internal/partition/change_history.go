package partition

import (
	"context"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
)

// GetChangeHistory returns the history of the replica's row changes.
func (p *Partition) GetChangeHistory() *changehistory.History {
	return p.options.Machine.GetChangeHistory()
}

// GetStableOwnership returns the Ownership at the stable position, which is not below any change in the history.
func (p *Partition) GetStableOwnership(ctx context.Context) (*slotmap.Ownership, error) {
	var ownership *slotmap.Ownership
	if err := p.callOnLoop(ctx, func() error {
		stable := p.replica.GetStatus().Stable
		if ownership = p.replica.GetEpochOwnership(stable.Epoch); ownership == nil {
			return fmt.Errorf("the log lacks the epoch of the stable position %v", stable)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return ownership, nil
}
