package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/node"
	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/datadir"
)

const (
	// stopTimeout bounds the drain, apart from its configured delay, and the flush of the stores.
	stopTimeout = 45 * time.Second
	// minRestartInterval is the least time between two starts of a node that finds damaged data at each.
	minRestartInterval = time.Second
)

// A parent-death signal belongs to the main thread, and survives exec only if that thread calls it.
func init() { runtime.LockOSThread() }

func newServeCommand() *cobra.Command {
	var configPath, nodeName string
	var buildLogger func(nodeName string) (*slog.Logger, error)
	command := &cobra.Command{
		Use:   "serve --config FILE --node NAME",
		Short: "Run one node",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// A node outlives its terminal and the reader of its log.
			signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTTOU)
			startRuntimeWatchdog(time.Second)
			logOutput := newLogQueue(command.ErrOrStderr())
			command.Root().SetErr(logOutput)
			logger, err := buildLogger(nodeName)
			if err != nil {
				return err
			}
			// A handler holds its mutex while its output blocks, so the audit log has its own.
			auditLogger, err := newLogger(command.Flag(logFormatFlag).Value.String(), blockingLogWriter{logOutput}, slog.LevelInfo, nodeName)
			if err != nil {
				return err
			}
			if err := serveNode(command.Context(), node.Host{AuditLogger: auditLogger}, configPath, nodeName, logger, logOutput); err != nil {
				logger.Error("stopped", "error", err)
				return errLogged
			}
			return nil
		},
	}
	addRequiredFlag(command, &configPath, "config", "configuration `file` of the cluster")
	addRequiredFlag(command, &nodeName, "node", "`name` of this node in the configuration")
	buildLogger = addLogFlags(command)
	return command
}

// serveNode runs the named node of a configuration file, and replaces the process if a restart can repair its data.
func serveNode(ctx context.Context, host node.Host, configPath, nodeName string, logger *slog.Logger, logOutput *logQueue) error {
	cluster, err := config.Load(configPath)
	if err != nil {
		return err
	}
	cluster, self, err := datadir.FindEntry(vfs.Default, cluster, nodeName)
	if err != nil {
		return err
	}
	if err := datadir.SaveEntryPointer(vfs.Default, cluster, self); err != nil {
		logger.Warn("cannot record the data directory in the state directory; the node may not start with a file that lacks it", "error", err)
	}
	applyMemoryLimit(cluster, limits.GetMemoryLimit(), logger)
	boundGarbage(cluster.CacheBytes)
	adviseHugeHeap()
	startTime := time.Now()
	err = runNode(ctx, host, cluster, self, logger, logOutput.droppedLines)
	if errors.Is(err, datadir.ErrRepairable) && ctx.Err() == nil {
		logger.Error("restarting", "error", err)
		if timer.SleepFor(ctx, minRestartInterval-time.Since(startTime)) == nil {
			logOutput.flushLines()
			return restartProcess()
		}
	}
	return err
}

// runNode abandons a node that has not stopped stopTimeout after ctx ends, as on a disk that hangs.
func runNode(ctx context.Context, host node.Host, cluster *config.Cluster, self config.NodeID, logger *slog.Logger, collectors ...prometheus.Collector) error {
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx, host, cluster, self, logger, collectors...) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-result:
		return err
	case <-time.After(cluster.DrainDelay + stopTimeout):
		return fmt.Errorf("the node did not stop within %v; the next start recovers from its log", cluster.DrainDelay+stopTimeout)
	}
}

// restartProcess replaces the process with a new run of the same command.
func restartProcess() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}
