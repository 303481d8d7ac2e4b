package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/membership"
)

func newReconfigureCommand() *cobra.Command {
	var configPath string
	var change admin.Reconfiguration
	command := &cobra.Command{
		Use:   "reconfigure --config FILE",
		Short: "Add, remove and replace nodes and sites to match a configuration file",
		Long: `Change a running cluster to the sites, nodes and partition count of a configuration file,
while traffic flows. Start the new nodes first. The command may be interrupted at any time;
run it again to resume.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return err
			}
			change.Target, change.OnProgress = *membership.NewTarget(cluster), admin.NewProgressPrinter(command.ErrOrStderr())
			result, err := change.Run(command.Context())
			if err != nil {
				return err
			}
			return printReconfiguration(command.OutOrStdout(), cluster, result)
		},
	}
	addRequiredFlag(command, &configPath, "config", "configuration `file` that describes the desired cluster")
	command.Flags().BoolVar(&change.IsDryRun, "dry-run", false, "print the steps and change nothing")
	command.Flags().BoolVar(&change.AreDisksTrusted, "trust-disks", false,
		"let a majority with rebooted nodes replace a node; only if no running node's disk was lost or restored since the last reconfigure began")
	command.Flags().StringVar(&change.Client.Address, "address", "", "admin address of a node that stays, as `host:port` (default: those of the file, in turn)")
	addStepTimeoutFlag(command, &change.Timeout)
	addCredentialFlags(command, &change.Client.Credentials)
	return command
}

func addStepTimeoutFlag(command *cobra.Command, timeout *time.Duration) {
	command.Flags().DurationVar(timeout, "timeout", 10*time.Minute, "how long to wait for a step that makes no progress")
}

func printReconfiguration(output io.Writer, cluster *config.Cluster, result admin.ReconfigurationProgress) error {
	var text strings.Builder
	for index, step := range result.Steps {
		fmt.Fprintf(&text, "%d. %s\n", index+1, step)
	}
	if len(result.Steps) == 0 {
		fmt.Fprintf(&text, "cluster %s matches the file: %d nodes, %d partitions\n", cluster.Name, len(cluster.Nodes), cluster.GetPartitionCount())
	}
	if len(result.Steps) == 0 && len(result.LeavingNodes) > 0 {
		fmt.Fprintf(&text, "these removed nodes hold no data and may be stopped: %s\n", strings.Join(result.LeavingNodes, ", "))
	}
	_, err := io.WriteString(output, text.String())
	return err
}
