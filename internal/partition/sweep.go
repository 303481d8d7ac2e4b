package partition

import (
	"github.com/vurelia/onetrip/internal/replica"
)

// sweepRowLimit bounds the expired rows that one round of the sweep removes.
const sweepRowLimit = 2048

// sweepState tracks the proposals that remove expired keys and tokens.
type sweepState struct {
	pendingCount int
}

// sweepExpiredKeys proposes the removal of expired rows, at the coordinator only.
func (p *Partition) sweepExpiredKeys() {
	if status := p.GetStatus(); p.sweep.pendingCount > 0 || !status.IsCoordinator || !status.IsServing {
		return
	}
	now := p.readClock()
	for _, operation := range p.options.Machine.CollectExpired(now.Timestamp, sweepRowLimit) {
		p.sweep.pendingCount++
		p.replica.Submit(now, replica.Request{
			Keys:    operation.Keys,
			Payload: operation.Payload,
			Done:    func(replica.Result) { p.sweep.pendingCount-- },
		})
	}
}
