package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// partnerTimeDelay lets the peers' probes correct a clock first that is behind only at this node, as after a freeze.
const partnerTimeDelay = 500 * time.Millisecond

// clockSample is the time of a partner's offer, and that of its arrival. The zero value is no sample.
type clockSample struct {
	time       order.Timestamp
	receivedAt time.Duration
}

// TakePartnerTime returns a lower bound of a partner's protocol clock or a suspended timestamp, or zero. A transaction waits until each participant's
// clock has reached its timestamp, so the driver should step a clock that is far behind.
func (r *Replica) TakePartnerTime() order.Timestamp {
	maxLead := r.limits.GetMaxRequestTimeout()
	// Each offer must exceed a suspended timestamp (rule X1). That is this far ahead only after a reboot with earlier clocks,
	// or a restart that has undone a step to a partner's clock.
	if suspended := r.transactions.suspension.highestTimestamp; r.IsServing() && r.now.Timestamp != 0 && suspended.Sub(r.now.Timestamp) > maxLead {
		return suspended
	}
	sample := r.transactions.partnerClock
	if sample.time == 0 || r.now.Monotonic-max(sample.receivedAt, r.links.quorumLostAt) < partnerTimeDelay || !r.IsServing() {
		return 0
	}
	r.transactions.partnerClock = clockSample{}
	return sample.time.Add(min(r.now.Monotonic-sample.receivedAt, 2*partnerTimeDelay))
}
