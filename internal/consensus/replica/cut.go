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

// GetExecutedTimestamp returns the highest timestamp of a write that has executed since ResetExecutedTimestamp (rule X24).
func (r *Replica) GetExecutedTimestamp() order.Timestamp { return r.progress.executedTimestamp }

// ResetExecutedTimestamp sets the result of GetExecutedTimestamp to zero.
func (r *Replica) ResetExecutedTimestamp() { r.progress.executedTimestamp = 0 }

// GetClientSite returns the site whose stream has the proposal with timestamp. The result is below knowledge.MaxSites for any timestamp.
func GetClientSite(timestamp order.Timestamp) knowledge.Site {
	return min(streamID(timestamp&streamIDMask).getSite(), knowledge.MaxSites-1)
}
