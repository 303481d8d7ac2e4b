package partition

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/storage/statemachine"
)

// fetchRetryDelay follows a failed snapshot transfer.
const fetchRetryDelay = 500 * time.Millisecond

// fetchSnapshotIfNeeded starts a snapshot transfer if the replica needs one and none is running. It cancels one whose start
// the replica has reached from the log, since an installation empties the row table. loopContext ends after the loop's last step.
func (p *Partition) fetchSnapshotIfNeeded(loopContext context.Context) {
	sources := p.replica.GetSnapshotSources()
	first, last := p.options.Machine.GetReceivedPositions()
	p.replica.SetSnapshotPosition(last)
	switch {
	case p.cancelFetch == nil && sources != 0:
		p.startFetch(loopContext, p.selectSnapshotSource(sources))
	case p.cancelFetch != nil && sources == 0 && first != order.Position{} && !p.GetStatus().Stable.IsBefore(first):
		p.cancelFetch()
	}
}

func (p *Partition) startFetch(loopContext context.Context, source knowledge.Site) {
	ctx, cancel := context.WithCancel(loopContext)
	p.cancelFetch = cancel
	go func() {
		defer cancel()
		start := time.Now()
		staged, err := p.options.FetchSnapshot(ctx, source)
		switch {
		case err == nil:
			_ = p.callOnLoop(loopContext, func() error { p.installSnapshot(staged, time.Since(start)); return nil })
			staged.Discard() // It keeps the store locked, also if the loop has ended.
		case ctx.Err() != nil:
		case errors.Is(err, statemachine.ErrStaging):
			p.options.OnFailure(fmt.Errorf("partition %d: %w", p.options.ID, err))
			return
		default:
			p.options.Logger.Warn("snapshot transfer failed", "error", err)
			time.Sleep(fetchRetryDelay)
		}
		p.inbox.addCall(func() {
			if p.cancelFetch, p.failedSources = nil, p.failedSources.With(source); err == nil {
				p.failedSources = 0
			}
		})
	}()
}

// selectSnapshotSource returns the nearest of sources, since the round trip limits the speed of one
// connection. A source that has failed is tried again only after all others.
func (p *Partition) selectSnapshotSource(sources knowledge.SiteSet) knowledge.Site {
	if p.failedSources.HasAll(sources) {
		p.failedSources = 0
	}
	roundTrips, _, _ := p.options.Monitor.GetRoundTrips()
	return slices.MinFunc(slices.Collect((sources &^ p.failedSources).All()), func(a, b knowledge.Site) int {
		return cmp.Compare(roundTrips[p.options.Site][a], roundTrips[p.options.Site][b])
	})
}

func (p *Partition) installSnapshot(staged *statemachine.Staged, transferTime time.Duration) {
	if !p.replica.GetStatus().Stable.IsBefore(staged.GetCheckpoint().Position) {
		return // The replica has caught up from the log meanwhile.
	}
	checkpoint, err := p.options.Machine.Install(staged)
	if err == nil {
		err = p.replica.InstallSnapshot(replica.Checkpoint(checkpoint))
	}
	if err != nil {
		p.options.OnFailure(fmt.Errorf("partition %d: install snapshot: %w", p.options.ID, err))
		select {} // The machine and the replica may disagree now, so the loop must not continue.
	}
	p.options.Logger.Info("installed a snapshot", "position", checkpoint.Position, "transfer_time", transferTime)
}

// EvictCachedRows calls statemachine.Machine.EvictCachedRows.
func (p *Partition) EvictCachedRows(ctx context.Context) error {
	return p.callOnLoop(ctx, func() error { p.options.Machine.EvictCachedRows(); return nil })
}
