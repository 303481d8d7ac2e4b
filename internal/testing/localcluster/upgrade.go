package localcluster

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
)

const upgradeAction = "upgrade"

// resolveBinary makes the BINARY of an upgrade independent of the supervisor's directory, and checks it before a node stops.
func resolveBinary(arguments []string) ([]string, error) {
	path, err := filepath.Abs(arguments[0])
	if err == nil {
		_, err = exec.LookPath(path)
	}
	return append([]string{path}, arguments[1:]...), err
}

// upgradeNodes restarts the running targets one at a time, after it has started the others, which they may need for a majority.
func upgradeNodes(c *Cluster, arguments []string) error {
	c.changeMutex.Lock()
	defer c.changeMutex.Unlock()
	groups := [][]*node{nil}
	err := c.runLocked(func(context.Context) error {
		targets, err := c.findNodes(arguments[1:])
		for _, n := range targets {
			if n.process.hasExited() {
				groups[0] = append(groups[0], n)
			} else {
				groups = append(groups, []*node{n})
			}
		}
		return err
	})
	for index := 0; err == nil && index < len(groups); index++ {
		err = c.runLocked(func(ctx context.Context) error { return c.replaceBinary(ctx, groups[index], arguments[0]) })
	}
	return err
}

// replaceBinary leaves a node that exits with executable stopped, and its next start uses its previous binary.
func (c *Cluster) replaceBinary(ctx context.Context, nodes []*node, executable string) error {
	if err := c.stopNodes(ctx, nodes); err != nil {
		return err
	}
	previous := map[*node]string{}
	for _, n := range nodes {
		previous[n], n.executable = n.executable, executable
	}
	err := c.restartNodes(ctx, slices.Clone(nodes))
	if err == nil {
		err = c.waitForNodes(ctx, nodes, readinessRequest)
	}
	for _, n := range nodes {
		if n.process.hasExited() {
			n.executable = previous[n]
		}
	}
	return err
}
