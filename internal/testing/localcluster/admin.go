package localcluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/admin/health"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

const (
	adminRequestTimeout   = 30 * time.Second
	progressInterval      = 5 * time.Second
	maxConcurrentRequests = 64
)

// adminRequest is a method of admin.Client and its name in messages.
type adminRequest struct {
	name string
	send func(admin.Client, context.Context) error
}

var (
	healthRequest    = adminRequest{"GET /healthz", admin.Client.CheckHealth}
	readinessRequest = adminRequest{"GET /readyz", func(client admin.Client, ctx context.Context) error { return ignoreRestore(client.CheckReadiness(ctx)) }}
	initRequest      = adminRequest{"POST /init", admin.Client.Initialize}
	reloadRequest    = adminRequest{"POST /faults/reload", admin.Client.ReloadFaults}
)

// ignoreRestore lets a cluster with an unfinished restore start, so that the restore can be resumed.
func ignoreRestore(readinessError error) error {
	if readinessError != nil && strings.Contains(readinessError.Error(), health.ErrRestoring.Error()) {
		return nil
	}
	return readinessError
}

func newSchemeRequest(name string) adminRequest {
	return adminRequest{"POST /scheme", func(client admin.Client, ctx context.Context) error { return client.SetScheme(ctx, name) }}
}

func (n *node) callAdmin(ctx context.Context, request adminRequest) error {
	ctx, cancel := context.WithTimeout(ctx, adminRequestTimeout)
	defer cancel()
	credentials, err := LoadCredentials(filepath.Dir(filepath.Dir(n.logPath)))
	if err != nil {
		return err
	}
	if err := request.send(admin.Client{Address: n.AdminAddress, Credentials: credentials}, ctx); err != nil {
		return fmt.Errorf("%s on node %s: %w", request.name, n.Name, err)
	}
	return nil
}

// retryRequest repeats a request while target is unreachable or answers with status 503.
// It fails as soon as one of the starting nodes has exited.
func (c *Cluster) retryRequest(ctx context.Context, starting []*node, target *node, request adminRequest) error {
	var lastErr error
	lastReport := time.Now()
	err := timer.PollUntil(ctx, pollInterval, func() (bool, error) {
		if err := checkRunning(starting); err != nil {
			return false, err
		}
		err := target.callAdmin(ctx, request)
		if !errors.Is(err, admin.ErrUnavailable) {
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

// waitForNodes waits until each of the starting nodes has answered request without an error.
func (c *Cluster) waitForNodes(ctx context.Context, starting []*node, request adminRequest) error {
	for _, n := range starting {
		if err := c.retryRequest(ctx, starting, n, request); err != nil {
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
			err := n.callAdmin(ctx, reloadRequest)
			if !errors.Is(err, admin.ErrUnavailable) {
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
