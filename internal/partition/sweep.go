package partition

import (
	"context"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/replica"
)

const (
	// sweepInterval is the period of the scan for expired rows.
	sweepInterval = 100 * time.Millisecond
	// sweepRowLimit bounds the keys, and the tokens, of one scan. The rest wait for the next.
	sweepRowLimit = 12288
	// maxPendingSweeps bounds the unanswered sweep proposals. At the bound the sweeper waits.
	maxPendingSweeps = 2048
)

// runSweeper proposes the removal of expired keys and tokens until ctx ends, while Status.ShouldSweep is set.
// It reads the store on its own goroutine, while another proposes the previous scan's rows. A row whose
// proposal fails is collected again by a later scan.
func (p *Partition) runSweeper(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	watchdog := p.StartWatchdog("sweep", jobFailureTimeout)
	defer p.StopWatchdog(watchdog)
	scans := make(chan []command.Operation)
	var proposer sync.WaitGroup
	defer proposer.Wait()
	defer close(scans)
	proposer.Go(func() { p.proposeSweeps(ctx, scans, watchdog) })
	for {
		ticks := ticker.C
		if !p.GetStatus().ShouldSweep {
			ticks = nil // A ticker without a receiver wakes no thread.
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-p.sweepRequests:
		}
		watchdog.RecordProgress()
		status := p.GetStatus()
		if !status.ShouldSweep {
			continue
		}
		if p.callOnLoop(ctx, func() error { p.options.Machine.SubmitRows(); return nil }) != nil {
			return
		}
		owned := status.Configuration.Ownership.GetOwnedSlots()
		now := p.options.Monitor.ReadInterval()
		operations := p.options.Machine.CollectExpired(now.Earliest, owned, sweepRowLimit)
		operations = append(operations, p.options.Machine.CollectTombstones(now.Latest, sweepRowLimit)...)
		if now.IsClosed() && status.IsCoordinator {
			operations = append(operations, p.collectSettlements(ctx)...)
		}
		if len(operations) == 0 {
			continue
		}
		for index := range operations {
			operations[index].Claims = owned
		}
		select {
		case <-ctx.Done():
			return
		case scans <- operations:
		}
	}
}

// proposeSweeps spreads the proposals of each scan over sweepInterval, so that no replica's loop executes them in one burst.
func (p *Partition) proposeSweeps(ctx context.Context, scans <-chan []command.Operation, watchdog *Watchdog) {
	pending := make(chan struct{}, maxPendingSweeps)
	recordResult := func(result replica.Result) {
		<-pending
		watchdog.RecordAttempt(result.Outcome == replica.OutcomeExecuted || result.Outcome == replica.OutcomeMoved)
	}
	for operations := range scans {
		start := time.Now()
		for index, operation := range operations {
			time.Sleep(sweepInterval*time.Duration(index)/time.Duration(len(operations)) - time.Since(start))
			select {
			case <-ctx.Done():
				return
			case pending <- struct{}{}:
				p.proposeSweep(operation, recordResult)
			}
		}
	}
}

func (p *Partition) proposeSweep(operation command.Operation, done func(replica.Result)) {
	p.inbox.addCall(func() {
		p.replica.Submit(p.now, replica.Request{Keys: operation.Keys, Payload: operation.Payload, Claims: operation.Claims, IsBackground: true, Done: done})
	})
}
