package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/cluster/config"
)

const initRetryInterval = 200 * time.Millisecond

func newInitCommand() *cobra.Command {
	var configPath, nodeName string
	var timeout time.Duration
	var client admin.Client
	var isForRestore bool
	command := &cobra.Command{
		Use:   "init --config FILE",
		Short: "Found a new cluster on running, empty nodes",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cluster, err := config.Load(configPath)
			if err != nil {
				return err
			}
			var contact config.NodeID
			if nodeName != "" {
				if contact, err = cluster.FindNode(nodeName); err != nil {
					return err
				}
			}
			client.Address = cluster.Nodes[contact].AdminAddress
			initialize := client.Initialize
			if isForRestore {
				initialize = client.InitializeForRestore
			}
			if err := initializeCluster(command.Context(), initialize, timeout); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "initialized cluster %s\n", cluster.Name)
			return err
		},
	}
	addRequiredFlag(command, &configPath, "config", "configuration `file` of the cluster")
	command.Flags().StringVar(&nodeName, "node", "", "`name` of the node whose admin address is used (default: the first)")
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Second, "how long to wait for all nodes to connect")
	command.Flags().BoolVar(&isForRestore, "for-restore", false, "refuse clients until 'onetrip restore' has finished")
	addCredentialFlags(command, &client.Credentials)
	return command
}

// initializeCluster retries while some node is not up, for at most timeout.
func initializeCluster(ctx context.Context, initialize func(context.Context) error, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	for {
		err := initialize(ctx)
		if !errors.Is(err, admin.ErrUnavailable) || ctx.Err() != nil {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("not every node was running within %v: %w", timeout, err)
		}
		time.Sleep(initRetryInterval)
	}
}
