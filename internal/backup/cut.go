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
	return c.downloadCut(ctx, run)
}

func (c *cluster) downloadCut(ctx context.Context, run func(download) error) error {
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
		releaseLease := c.startLeaseRenewal(ctx, admin.CutLease{ID: pinned.ID}, leaseRenewalInterval)
		err = run(download{cluster: c, cut: &pinned, openStream: readFromCluster, checkResult: checkResult})
		if releaseLease(); !errors.Is(err, admin.ErrCutLost) || cutCount == maxCutCount {
			return err
		}
		fmt.Fprintf(c.Progress, "the transfer starts again with a later cut: %v\n", err)
	}
}

func (c *cluster) updateLease(ctx context.Context, lease admin.CutLease) error {
	return c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) error {
		return client.UpdateCutLease(ctx, lease)
	})
}

// startLeaseRenewal renews lease at each interval until releaseLease is called. Errors are ignored: a read
// reports a lease that has ended early, and one that is not released expires.
func (c *cluster) startLeaseRenewal(ctx context.Context, lease admin.CutLease, interval time.Duration) (releaseLease func()) {
	renewalContext, stopRenewal := context.WithCancel(ctx)
	var renewal sync.WaitGroup
	renewal.Go(func() {
		for timer.SleepFor(renewalContext, interval) == nil {
			_ = c.updateLease(renewalContext, lease)
		}
	})
	return func() {
		stopRenewal()
		renewal.Wait()
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), leaseReleaseTimeout)
		defer cancel()
		lease.IsReleased = true
		_ = c.updateLease(ctx, lease)
	}
}
