package localcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/diskproof"
)

// newNodeFault returns a fault whose arguments are targets.
func newNodeFault(apply func(*Cluster, context.Context, []*node) error) faultFunc {
	return func(ctx context.Context, c *Cluster, targets []string) error {
		nodes, err := c.findNodes(targets)
		if err != nil {
			return err
		}
		return apply(c, ctx, nodes)
	}
}

func (*Cluster) killNodes(ctx context.Context, nodes []*node) error {
	return terminateNodes(ctx, nodes, syscall.SIGKILL)
}

func (c *Cluster) powerOffNodes(ctx context.Context, nodes []*node) error {
	err := c.killNodes(ctx, nodes)
	for _, n := range nodes {
		err = errors.Join(err, diskproof.RemoveDirectory(c.getRuntimeDirectory(n)))
	}
	return err
}

func (*Cluster) stopNodes(ctx context.Context, nodes []*node) error {
	return terminateNodes(ctx, nodes, syscall.SIGTERM)
}

// restartNodes starts those of nodes that have exited, and waits until their admin servers answer.
func (c *Cluster) restartNodes(ctx context.Context, nodes []*node) error {
	exited := slices.DeleteFunc(nodes, func(n *node) bool { return !n.process.hasExited() })
	for _, n := range exited {
		if err := c.startNode(n); err != nil {
			return err
		}
	}
	return c.waitForNodes(ctx, exited, healthRequest)
}

func (*Cluster) pauseNodes(ctx context.Context, nodes []*node) error {
	if !slices.ContainsFunc(nodes, func(n *node) bool { return !n.process.hasExited() }) {
		return errors.New("none of the targets is running")
	}
	if err := signalNodes(nodes, syscall.SIGSTOP); err != nil {
		return err
	}
	return timer.PollUntil(ctx, pollInterval, func() (bool, error) {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return !n.process.hasExited() && !n.process.isPaused() }), nil
	})
}

func (*Cluster) resumeNodes(ctx context.Context, nodes []*node) error {
	if err := signalNodes(nodes, syscall.SIGCONT); err != nil {
		return err
	}
	return reloadFaultFile(ctx, nodes)
}

func (c *Cluster) wipeNodes(ctx context.Context, nodes []*node) error {
	if err := c.killNodes(ctx, nodes); err != nil {
		return err
	}
	for _, n := range nodes {
		if err := emptyDirectory(n.DataDirectory); err != nil {
			return err
		}
	}
	return nil
}

// emptyDirectory removes the entries of directory but keeps it, since it may be a mount point or a link.
func emptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
