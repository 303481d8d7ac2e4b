package node

import (
	"context"
	"path/filepath"
)

// setUpClockRecord keeps the protocol clock's record in the data directory.
func (n *node) setUpClockRecord() error {
	n.addTask(func(ctx context.Context) {
		if err := n.monitor.SaveRecords(ctx); err != nil {
			n.reportFailure(err)
		}
	})
	return n.monitor.LoadRecord(filepath.Join(n.storage.directory, "clock"), n.logger)
}
