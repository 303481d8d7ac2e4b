package partition

import (
	"context"
	"time"
)

const drainPollInterval = 20 * time.Millisecond

// Drain makes IsServing false for good, so that routers choose other replicas, and leaves the live sites by
// a planned switch. Operations that arrive before the switch, at least 500 ms later, still run. Drain returns
// once they are answered and the other replicas no longer need this one, or with replica.ErrNeeded if
// those are no majority.
func (p *Partition) Drain(ctx context.Context) error {
	p.isDraining.Store(true)
	for {
		var isDrained bool
		err := p.callOnLoop(ctx, func() (err error) {
			isDrained, err = p.replica.Drain()
			return err
		})
		if err != nil || isDrained {
			return err
		}
		time.Sleep(drainPollInterval)
	}
}
