package replica

import (
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// GetEpochOwnership returns the Ownership of an epoch, or nil if the log does not have that epoch.
func (r *Replica) GetEpochOwnership(number order.Epoch) *slotmap.Ownership {
	if e := r.epochs.getEpoch(number); e != nil {
		return e.configuration.Ownership
	}
	return nil
}

// GetExecutedPosition returns the highest position of a write that has executed (rules X24 and X26).
func (r *Replica) GetExecutedPosition() order.Position { return r.progress.executedPosition }

// GetFrontier returns the position at or below which every proposal is held or aborted.
func (r *Replica) GetFrontier() order.Position { return r.positions.frontier }

// GetClientSite returns the site whose stream has the proposal with timestamp. The result is below knowledge.MaxSites for any timestamp.
func GetClientSite(timestamp order.Timestamp) knowledge.Site {
	return min(streamID(timestamp&streamIDMask).getSite(), knowledge.MaxSites-1)
}
