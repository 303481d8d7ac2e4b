// Package backup moves data into and out of a running cluster through its admin API: backup, restore,
// export and import. It keeps the data on disk, and continues at another node when one fails.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

const (
	// retryTimeout is how long one request is repeated after its first failure.
	retryTimeout = time.Minute
	retryDelay   = 250 * time.Millisecond
	// maxFailoverNotices bounds the notices of one transfer. Later failovers are silent.
	maxFailoverNotices = 8
)

// Options are common to all transfers.
type Options struct {
	Client admin.Client
	// Speed multiplies the rate limits that protect the latency of clients.
	Speed float64
	// Progress receives progress bars and notices. It must be safe for concurrent use.
	Progress io.Writer
	// runCost defaults to defaultRunCost.
	runCost int
	// directories creates and syncs the directories of a backup. It defaults to vfs.Default.
	directories vfs.FS
}

// cluster sends requests to one node at a time.
type cluster struct {
	Options
	target admin.DataTarget
	// The node read target.Time between clockRequestTime and clockResponseTime, which readClock sets.
	clockRequestTime, clockResponseTime time.Time
	// failoverCount selects the current node among target.AdminAddresses.
	failoverCount atomic.Int64
	addressMutex  sync.Mutex // guards target.AdminAddresses and clusterVersion
	// clusterVersion is the highest that fetchTarget has seen.
	clusterVersion formats.Cluster
}

// connectCluster binds all later requests to the bootstrap of the node in options, or to that of the first
// node of the same cluster name if it has none.
func connectCluster(ctx context.Context, options Options) (*cluster, error) {
	if err := admin.ValidateSpeed(options.Speed); err != nil {
		return nil, err
	}
	firstContext, cancel := context.WithTimeout(ctx, admin.IdleTimeout)
	defer cancel()
	target, err := options.Client.GetDataTarget(firstContext)
	if err != nil {
		return nil, err
	}
	if target.Version != admin.DataAPIVersion {
		return nil, fmt.Errorf("the node has version %d of the data API, and this binary has version %d; use the binary of the cluster's release", target.Version, admin.DataAPIVersion)
	}
	others := slices.DeleteFunc(target.AdminAddresses, func(address string) bool { return address == options.Client.Address })
	target.AdminAddresses = append([]string{options.Client.Address}, others...)
	c := &cluster{Options: options, target: target}
	if c.Client.Bootstrap = target.Bootstrap; target.Bootstrap != "" {
		return c, nil
	}
	return c, c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) error {
		other, err := client.GetDataTarget(ctx)
		if err != nil || other.Bootstrap == "" || other.Name != target.Name {
			return cmp.Or(err, fmt.Errorf("the node is not a member of a founded cluster %q", target.Name))
		}
		c.Client.Bootstrap = other.Bootstrap
		return nil
	})
}

// readClock replaces target.Time. It waits for a node whose clock runs, because the wall clock of a
// starting node may be wrong by any amount.
func (c *cluster) readClock(ctx context.Context) error {
	return c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) error {
		requestTime := time.Now()
		target, err := client.GetDataTarget(ctx)
		if err != nil || !target.IsClockRunning {
			return cmp.Or(err, errors.New("the node has not read the clocks of a majority of the sites"))
		}
		c.target.Time, c.target.Uncertainty, c.clockRequestTime, c.clockResponseTime = target.Time, target.Uncertainty, requestTime, time.Now()
		return nil
	})
}

// getEarliestTime returns a lower bound of the true time, from the last readClock.
func (c *cluster) getEarliestTime() time.Time {
	return c.target.Time.Add(time.Since(c.clockResponseTime))
}

// getLatestTime returns an upper bound of the true time, from the last readClock.
func (c *cluster) getLatestTime() time.Time {
	return c.target.Time.Add(c.target.Uncertainty + time.Since(c.clockRequestTime))
}

// attemptFunc makes a request. Each write to activity restarts its idle timeout.
type attemptFunc func(ctx context.Context, client admin.Client, activity io.Writer) error

// localError marks a failure on this machine, which another attempt would not repair.
type localError struct{ error }

func (e localError) Unwrap() error { return e.error }

func (c *cluster) getCurrentClient() (client admin.Client, failoverCount int64) {
	c.addressMutex.Lock()
	defer c.addressMutex.Unlock()
	client, failoverCount = c.Client, c.failoverCount.Load()
	client.Address = c.target.AdminAddresses[int(failoverCount)%len(c.target.AdminAddresses)]
	return client, failoverCount
}

// fetchTarget also raises clusterVersion.
func (c *cluster) fetchTarget(ctx context.Context) (admin.DataTarget, error) {
	target, err := queryCluster(ctx, c, admin.Client.GetDataTarget)
	c.addressMutex.Lock()
	defer c.addressMutex.Unlock()
	c.clusterVersion = max(c.clusterVersion, target.ClusterVersion, formats.FirstCluster)
	return target, err
}

func (c *cluster) getClusterVersion() formats.Cluster {
	c.addressMutex.Lock()
	defer c.addressMutex.Unlock()
	return c.clusterVersion
}

// refreshAddresses replaces the nodes for a failover by the present members. The current node and that of the options stay.
func (c *cluster) refreshAddresses(ctx context.Context) error {
	target, err := c.fetchTarget(ctx)
	if err != nil {
		return err
	}
	c.addressMutex.Lock()
	defer c.addressMutex.Unlock()
	failoverCount, addresses := int(c.failoverCount.Load()), target.AdminAddresses
	current := c.target.AdminAddresses[failoverCount%len(c.target.AdminAddresses)]
	for _, kept := range []string{c.Client.Address, current} {
		if !slices.Contains(addresses, kept) {
			addresses = append(addresses, kept)
		}
	}
	first := (slices.Index(addresses, current) + len(addresses) - failoverCount%len(addresses)) % len(addresses)
	c.target.AdminAddresses = slices.Concat(addresses[first:], addresses[:first])
	return nil
}

// isRefusal reports whether every node would answer a request with err.
func isRefusal(err error) bool {
	return errors.Is(err, admin.ErrInvalid) || errors.Is(err, admin.ErrForbidden) || errors.Is(err, admin.ErrUnauthenticated)
}

// retryRequest calls attempt until it succeeds, and changes the node after each failure.
func (c *cluster) retryRequest(ctx context.Context, attempt attemptFunc) error {
	var firstErr error
	var deadline time.Time
	for {
		client, failoverCount := c.getCurrentClient()
		err := runAttempt(ctx, client, attempt)
		_, isLocal := errors.AsType[localError](err)
		switch {
		case err == nil || isLocal || errors.Is(err, admin.ErrCutLost) || isRefusal(err):
			return err
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case firstErr == nil:
			firstErr, deadline = err, time.Now().Add(retryTimeout)
			if c.failoverCount.Load() == failoverCount && failoverCount < maxFailoverNotices {
				fmt.Fprintf(c.Progress, "%s failed, so the transfer continues at another node: %v\n", client.Address, err)
			}
		case time.Now().After(deadline):
			return fmt.Errorf("a request failed for %v, first with: %w", retryTimeout, firstErr)
		}
		c.failoverCount.CompareAndSwap(failoverCount, failoverCount+1)
		time.Sleep(retryDelay)
	}
}

func runAttempt(ctx context.Context, client admin.Client, attempt attemptFunc) error {
	ctx, activity, cancel := admin.WithIdleTimeout(ctx, admin.IdleTimeout, fmt.Errorf("no response for %v", admin.IdleTimeout))
	defer cancel()
	return attempt(ctx, client, activity)
}

// queryCluster is retryRequest for a request with a result and without keep-alive bytes.
func queryCluster[Result any](ctx context.Context, c *cluster, query func(admin.Client, context.Context) (Result, error)) (result Result, err error) {
	err = c.retryRequest(ctx, func(ctx context.Context, client admin.Client, _ io.Writer) (err error) {
		result, err = query(client, ctx)
		return err
	})
	return result, err
}

func (c *cluster) countKeys(ctx context.Context) (int64, error) {
	return queryCluster(ctx, c, admin.Client.CountKeys)
}
