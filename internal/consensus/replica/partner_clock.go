package replica

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// TakePartnerTime returns a lower bound of a partner's protocol clock or a suspended timestamp, or zero. A transaction waits until each participant's
// clock has reached its timestamp, so the driver should step a clock that is far behind.
func (r *Replica) TakePartnerTime() order.Timestamp {
	maxLead := r.limits.GetMaxRequestTimeout()
	// Each offer must exceed a suspended timestamp (rule X1). That is this far ahead only after a reboot with earlier clocks,
	// or a restart that has undone a step to a partner's clock.
	if suspended := r.transactions.suspension.GetHighestTimestamp(); r.IsServing() && r.now.Timestamp != 0 && suspended.Sub(r.now.Timestamp) > maxLead {
		return suspended
	}
	if !r.IsServing() {
		return 0
	}
	return r.transactions.negotiator.PartnerClock.TakeLowerBound(r.now.Monotonic, r.links.quorumLostAt)
}
