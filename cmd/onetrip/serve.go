package main

import (
	"errors"
	"log/slog"
	"os"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/node"
)

// A parent-death signal belongs to the main thread, and survives exec only if that thread calls it.
func init() { runtime.LockOSThread() }

func newServeCommand() *cobra.Command {
	var configPath, nodeName string
	command := &cobra.Command{
		Use:   "serve --config FILE --node NAME",
		Short: "Run one node",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return err
			}
			self, err := cluster.FindNode(nodeName)
			if err != nil {
				return err
			}
			logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)).With("node", nodeName)
			err = node.Run(command.Context(), cluster, self, logger)
			if errors.Is(err, node.ErrRepairable) {
				logger.Error("restarting", "error", err)
				return restartProcess()
			}
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "configuration `file` of the cluster")
	addRequiredFlag(command, &nodeName, "node", "`name` of this node in the configuration")
	return command
}

// restartProcess replaces the process with a new run of the same command.
func restartProcess() error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(executable, os.Args, os.Environ())
}
