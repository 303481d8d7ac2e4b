package transaction

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// partnerTimeDelay lets the peers' probes correct a clock first that is behind only at this node, as after a freeze.
const partnerTimeDelay = 500 * time.Millisecond

// PartnerClock has the time of a partner's offer, and that of its arrival. The zero value has no sample.
type PartnerClock struct {
	time       order.Timestamp
	receivedAt time.Duration
}

func (c *PartnerClock) recordSample(offerTime order.Timestamp, arrivalTime time.Duration) {
	if c.time == 0 {
		*c = PartnerClock{offerTime, arrivalTime}
	}
}

// TakeLowerBound returns a lower bound of a partner's protocol clock, and discards the sample. It returns zero without a sample,
// and until partnerTimeDelay after both the sample and quorumLostAt.
func (c *PartnerClock) TakeLowerBound(now, quorumLostAt time.Duration) order.Timestamp {
	sample := *c
	if sample.time == 0 || now-max(sample.receivedAt, quorumLostAt) < partnerTimeDelay {
		return 0
	}
	*c = PartnerClock{}
	return sample.time.Add(min(now-sample.receivedAt, 2*partnerTimeDelay))
}
