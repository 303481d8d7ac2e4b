package partition

import (
	"context"
	"math"
	"time"
)

// Drain makes IsServing false permanently, so that routers choose other replicas, and leaves the live sites by
// a planned switch. Operations that arrive before the switch, at least 500 ms later, still run. Drain returns
// once they are answered and the other replicas no longer need this one, or with replica.ErrNeeded if
// those are no majority.
func (p *Partition) Drain(ctx context.Context) error { return p.DrainFor(ctx, math.MaxInt64/2) }

// DrainFor is Drain, but the replica asks to vote and serve again once duration has passed after the return.
func (p *Partition) DrainFor(ctx context.Context, duration time.Duration) error {
	return p.pollOnLoop(ctx, func() (isDrained bool, err error) {
		p.isDraining.Store(true)
		p.drainEnd = max(p.drainEnd, p.now.Monotonic+duration)
		return p.replica.Drain()
	})
}

func (p *Partition) expireDrain() {
	if p.isDraining.Load() && p.now.Monotonic > p.drainEnd {
		p.options.Logger.Warn("a drained replica was not stopped in time, and serves again")
		p.isDraining.Store(false)
		p.replica.CancelDrain()
	}
}
