package router

import (
	"sync/atomic"
	"time"
)

// requestLease is the period in which a peer certainly awaits the requests that it sent to one incarnation of a link.
type requestLease struct {
	// expiry is the latest time.Duration that the peer has echoed, by this node's clock.
	expiry atomic.Int64
	// stepCount is that of this node's protocol clock. A further step ends the lease, because the monotonic clock may have
	// stood still, so that neither expiry nor the deadlines of the requests are valid (rule 7).
	stepCount uint64
	// hasExpired is safe for concurrent use.
	hasExpired func() bool
}

func (c *core) renewLease(l *link, received *header) {
	if stepCount := c.findStepCount(received.echoedSendTime); l.lease == nil || l.lease.stepCount != stepCount {
		lease := &requestLease{stepCount: stepCount}
		l.lease, lease.hasExpired = lease, func() bool {
			return c.readClock() > time.Duration(lease.expiry.Load()) || c.readStepCount() != lease.stepCount
		}
	}
	l.lease.expiry.Store(int64(received.echoedLeaseExpiry))
}

// findStepCount returns the present step count if the last step preceded sendTime, and a lower one otherwise.
func (c *core) findStepCount(sendTime time.Duration) uint64 {
	if stepCount := c.readStepCount(); stepCount != c.stepCount {
		c.stepCount, c.stepTime = stepCount, c.readClock()
	}
	if c.stepCount > 0 && sendTime <= c.stepTime {
		return c.stepCount - 1
	}
	return c.stepCount
}

func (l *link) revokeLease() {
	if l.lease != nil {
		l.lease.expiry.Store(0)
		l.lease = nil
	}
}
