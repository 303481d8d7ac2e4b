package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	adminRequestTimeout   = 30 * time.Second
	progressInterval      = 5 * time.Second
	maxConcurrentRequests = 64
)

func (n *node) callAdmin(ctx context.Context, method, path string, body any) error {
	ctx, cancel := context.WithTimeout(ctx, adminRequestTimeout)
	defer cancel()
	if err := sendRequest(ctx, method, n.AdminAddress, path, body); err != nil {
		return fmt.Errorf("%s %s on node %s: %w", method, path, n.Name, err)
	}
	return nil
}

// retryRequest repeats a request while target is unreachable or answers with status 503.
// It fails as soon as one of the starting nodes has exited.
func (c *Cluster) retryRequest(ctx context.Context, starting []*node, target *node, method, path string, body any) error {
	var lastErr error
	lastReport := time.Now()
	err := waitUntil(ctx, func() (bool, error) {
		if err := checkRunning(starting); err != nil {
			return false, err
		}
		err := target.callAdmin(ctx, method, path, body)
		if code := getStatusCode(err); err == nil || code != 0 && code != http.StatusServiceUnavailable {
			return true, err
		}
		if ctx.Err() == nil {
			lastErr = err
		}
		if time.Since(lastReport) >= progressInterval {
			lastReport = time.Now()
			c.progress.Printf("waiting for %v", err)
		}
		return false, nil
	})
	if err != nil && ctx.Err() != nil && lastErr != nil {
		return fmt.Errorf("%w while waiting for %w", err, lastErr)
	}
	return err
}

// waitForNodes waits until each of the starting nodes has answered a GET of path with status 200.
func (c *Cluster) waitForNodes(ctx context.Context, starting []*node, path string) error {
	for _, n := range starting {
		if err := c.retryRequest(ctx, starting, n, http.MethodGet, path, nil); err != nil {
			return err
		}
	}
	return nil
}

// reloadFaultFile makes nodes read the fault file. It skips nodes that have exited, which read the
// file when they start, and paused nodes, which resumeNodes reloads.
func reloadFaultFile(ctx context.Context, nodes []*node) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRequests)
	for _, n := range nodes {
		if n.process.hasExited() || n.process.isPaused() {
			continue
		}
		group.Go(func() error {
			err := n.callAdmin(ctx, http.MethodPost, "/faults/reload", nil)
			if err == nil || getStatusCode(err) != 0 {
				return err
			}
			// A crashing node closes its sockets before it is reaped.
			exitContext, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			if n.process.waitForExit(exitContext) == nil {
				return nil
			}
			return err
		})
	}
	return group.Wait()
}
