package node

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/frontend/server"
)

const (
	// drainStepTimeout bounds each step of a drain but the last. It exceeds the 4 s within which a command is answered.
	drainStepTimeout = 5 * time.Second
	// replyDeliveryTimeout bounds the wait for clients that read slowly. The flush of the stores must fit between it and the
	// process's timeout of 45 s.
	replyDeliveryTimeout = 20 * time.Second
)

// drainNode takes the running node out of service without failing a request. A step that fails is skipped,
// which costs at most what a crash costs.
func (n *node) drainNode(ctx context.Context) {
	start := time.Now()
	n.hasDrainStarted.Store(true)
	n.logger.Info("draining; a second signal stops the node at once")
	n.runDrainStep(ctx, "withdraw the routes", drainStepTimeout, n.router.Withdraw)
	// Load balancers and cluster clients have been told to leave, and need time to notice.
	time.Sleep(time.Until(start.Add(n.views.GetCluster().DrainDelay)))
	n.runDrainStep(ctx, "answer the clients", server.TransactionDrainTimeout+drainStepTimeout, n.server.Drain)
	n.pubSub.Close()
	n.runDrainStep(ctx, "move the feeds", drainStepTimeout, n.feeds.WaitUntilIdle)
	n.runDrainStep(ctx, "leave the partitions", drainStepTimeout, func(ctx context.Context) error {
		// Requests that are still forwarded here need the replicas, and so does a request that waits for its route.
		return errors.Join(n.router.WaitUntilIdle(ctx), n.drainPartitions(ctx), n.router.WaitUntilIdle(ctx))
	})
	n.runDrainStep(ctx, "deliver the replies", replyDeliveryTimeout, n.server.WaitUntilDelivered)
	n.logger.Info("drained", "duration", time.Since(start).Round(time.Millisecond))
}

func (n *node) runDrainStep(ctx context.Context, name string, timeout time.Duration, step func(context.Context) error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := step(ctx); err != nil {
		n.logger.Warn("a step of the drain did not finish", "step", name, "timeout", timeout, "error", err)
	}
}

func (n *node) drainPartitions(ctx context.Context) error {
	var group errgroup.Group
	for id, local := range n.views.GetPartitions() {
		group.Go(func() error {
			err := local.Drain(ctx)
			if errors.Is(err, replica.ErrNeeded) {
				n.logger.Warn("stopping without a planned switch", "partition", id, "cause", err)
				return nil
			}
			return err
		})
	}
	return group.Wait()
}

func (n *node) isDraining() bool { return n.hasDrainStarted.Load() }
