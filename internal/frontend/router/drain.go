package router

import (
	"context"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	// withdrawalMargin covers, beside a round trip, a relaying node's tick and both ends' flushes.
	withdrawalMargin = 2 * tickInterval
	idlePollInterval = 10 * time.Millisecond
)

// Withdraw tells the peers that this node serves no partition, so that they choose other routes. It returns
// once the requests that they sent before they received it should have arrived. A later one is still handled.
func (r *Router) Withdraw(ctx context.Context) error {
	delay := r.lockCore().withdraw()
	r.unlockCore()
	return timer.SleepFor(ctx, delay)
}

// withdraw returns the time until the peers' last requests arrive.
func (c *core) withdraw() (delay time.Duration) {
	c.isWithdrawn = true
	c.updateAdvertisements()
	for _, l := range c.links {
		if l.isReachable && l.isRemote {
			delay = max(delay, withdrawalMargin+l.roundTrip)
		} else if l.isReachable {
			delay = max(delay, withdrawalMargin)
		}
	}
	return delay
}

// WaitUntilIdle returns once every request is answered, and the transport has the replies to peers.
func (r *Router) WaitUntilIdle(ctx context.Context) error {
	for isConfirming := false; ; {
		c := r.lockCore()
		isIdle := len(c.flows) == 0 && len(c.lostWrites) == 0 && c.outboxBytes == 0
		r.unlockCore()
		// A message leaves the outbox shortly before the transport has it.
		if isIdle && isConfirming {
			return nil
		}
		isConfirming = isIdle
		if err := timer.SleepFor(ctx, idlePollInterval); err != nil {
			return err
		}
	}
}
