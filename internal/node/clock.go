package node

import (
	"context"
	"errors"
	"path/filepath"
)

// setUpClockFiles loads and maintains the time bound, and the clock file that release 358d835 left in the data directory.
func (n *node) setUpClockFiles() error {
	legacyPath, boundPath := filepath.Join(n.storage.directory, "clock"), filepath.Join(n.storage.directory, "time-bound")
	for path, saveFile := range map[string]func(context.Context, string) error{legacyPath: n.monitor.SaveLegacyDelay, boundPath: n.monitor.SaveStartBound} {
		n.addTask(func(ctx context.Context) {
			if err := saveFile(ctx, path); err != nil {
				n.reportFailure(err)
			}
		})
	}
	return errors.Join(n.monitor.LoadLegacyDelay(legacyPath, n.logger), n.monitor.LoadStartBound(boundPath, n.logger))
}
