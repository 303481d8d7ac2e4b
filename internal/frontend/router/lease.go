package router

import (
	"sync/atomic"
	"time"
)

// requestLease is the period in which a peer certainly awaits the requests that it sent to one incarnation of a link.
type requestLease struct {
	// expiry is the latest time.Duration that the peer has echoed, by this node's clock.
	expiry atomic.Int64
	// hasExpired is safe for concurrent use.
	hasExpired func() bool
}

func (c *core) renewLease(l *link, expiry time.Duration) {
	if l.lease == nil {
		lease := &requestLease{}
		l.lease, lease.hasExpired = lease, func() bool { return c.readClock() > time.Duration(lease.expiry.Load()) }
	}
	l.lease.expiry.Store(int64(expiry))
}

func (l *link) revokeLease() {
	if l.lease != nil {
		l.lease.expiry.Store(0)
		l.lease = nil
	}
}
