package node

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/admin/clockstep"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/clockcheck"
	"github.com/vurelia/onetrip/internal/network/transport"
)

// setUpClockFiles loads and maintains the holdover, the time bound, the steps, and the clock file that release 358d835 left in the data directory.
func (n *node) setUpClockFiles() error {
	if n.host.Clocks != nil {
		n.monitor.SetHostClocks(n.host.Clocks)
	}
	if n.host.ShouldDropProbe != nil {
		n.transport.Handle(transport.ChannelProbe, func(from config.NodeID, payload []byte) {
			if !n.host.ShouldDropProbe() {
				n.monitor.HandleProbe(from, payload)
			}
		})
	}
	holdoverFile, err := n.host.Memory.OpenHoldover(n.storage.Path)
	if err != nil {
		return err
	}
	fileSystem := n.storage.GetFileSystem()
	legacyPath, boundPath := n.getLegacyClockPath(), filepath.Join(n.storage.Path, "time-bound")
	for path, saveFile := range map[string]func(context.Context, vfs.FS, string) error{legacyPath: n.monitor.SaveLegacyDelay, boundPath: n.monitor.SaveStartBound} {
		n.addTask(func(ctx context.Context) {
			if err := saveFile(ctx, fileSystem, path); err != nil {
				n.reportFailure(err)
			}
		})
	}
	err = errors.Join(n.monitor.LoadLegacyDelay(fileSystem, legacyPath, n.logger), n.monitor.LoadStartBound(fileSystem, boundPath, n.logger),
		n.monitor.LoadStepState(fileSystem, clockstep.GetStatePath(n.storage), n.logger))
	n.monitor.SetHoldoverStore(holdoverFile)
	return err
}

// setUpClockChecker must follow setUpClockFiles, which loads the accepted steps.
func (n *node) setUpClockChecker(cluster *config.Cluster) {
	dependencies := clockcheck.Dependencies{MaxClockError: cluster.MaxClockError, TakeReadings: n.monitor.TakeReadings, Logger: n.logger}
	if n.host.Clocks == nil && cluster.FaultFile == "" { // The nodes of a simulated or local cluster share one clock.
		dependencies.IsKernelSynchronized = clockcheck.IsKernelSynchronized
	}
	n.clockChecker = clockcheck.New(dependencies)
	n.addTask(n.clockChecker.RunChecks)
}

func (n *node) getLegacyClockPath() string { return filepath.Join(n.storage.Path, "clock") }
