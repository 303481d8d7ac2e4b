package node

import (
	"context"
	"path/filepath"
)

// setUpLegacyDelay uses the clock file that release 358d835 left in the data directory.
func (n *node) setUpLegacyDelay() error {
	path := filepath.Join(n.storage.directory, "clock")
	n.addTask(func(ctx context.Context) {
		if err := n.monitor.SaveLegacyDelay(ctx, path); err != nil {
			n.reportFailure(err)
		}
	})
	return n.monitor.LoadLegacyDelay(path, n.logger)
}
