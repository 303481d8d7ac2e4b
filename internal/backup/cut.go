package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	// maxCutCount bounds the cuts of one backup or export. A cut is lost when all replicas of a partition restart, or it is retired.
	maxCutCount = 10
	// leaseRenewalInterval leaves retryTimeout for a renewal, even at a node that has missed two.
	leaseRenewalInterval = (admin.CutLeaseDuration - retryTimeout) / 3
	leaseReleaseTimeout  = time.Second
)

// downloadCut calls run with a download of one consistent cut, which fails if it overlaps a restore or an accept-time.
// If the cut is lost, it calls run again with a later one.
func downloadCut(ctx context.Context, options Options, run func(download) error) error {
	c, err := connectCluster(ctx, options)
	if err != nil {
		return err
	}
	initialPhase, err := c.checkNoRestore(ctx)
	if err != nil {
		return err
	}
	checkResult := func(ctx context.Context) error {
		phase, err := c.checkNoRestore(ctx)
		if err == nil && phase != initialPhase {
			return errors.New("a restore into this cluster ran meanwhile; repeat the command")
		}
		if err != nil {
			return err
		}
		return c.checkNoAcceptance(ctx)
	}
	for cutCount := 1; ; cutCount++ {
		pinned, err := queryCluster(ctx, c, admin.Client.CreateCut)
		if err != nil {
			return err
		}
		releaseLease := c.startLeaseRenewal(ctx, pinned.ID)
		err = run(download{cluster: c, cut: &pinned, openStream: readFromCluster, checkResult: checkResult})
		if releaseLease(); !errors.Is(err, admin.ErrCutLost) || cutCount == maxCutCount {
			return err
		}
		fmt.Fprintf(c.Progress, "the transfer starts again with a later cut: %v\n", err)
	}
}

// startLeaseRenewal keeps the snapshots of a cut open until releaseLease is called. Errors are ignored: a read
// reports a lease that has ended early, and one that is not released expires.
func (c *cluster) startLeaseRenewal(ctx context.Context, id admin.CutID) (releaseLease func()) {
	updateLease := func(ctx context.Context, lease admin.CutLease) {
		_ = c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) error {
			return client.UpdateCutLease(ctx, lease)
		})
	}
	renewalContext, stopRenewal := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for timer.SleepFor(renewalContext, leaseRenewalInterval) == nil {
			updateLease(renewalContext, admin.CutLease{ID: id})
		}
	})
	return func() {
		stopRenewal()
		renewal.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseReleaseTimeout)
		defer cancel()
		updateLease(ctx, admin.CutLease{ID: id, IsReleased: true})
	}
}
