package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Show or finalize a rolling upgrade",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newUpgradeStatusCommand(), newFinalizeCommand())
	return command
}

func newUpgradeStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status --address ADMIN", Short: "Print the cluster version and the binary of each node", Args: cobra.NoArgs}
	client := addAddressFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		versions, err := client.GetVersions(command.Context())
		if err != nil {
			return err
		}
		return versions.WriteTable(command.OutOrStdout())
	}
	return command
}

func newFinalizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize --address ADMIN",
		Short: "Enable the new cluster version, once every node runs a binary that has it",
		Long: `Enable the new cluster version, with its formats and commands. Afterwards no node can return to the earlier binary.

The command exits with 1 and names the nodes that are down or run the earlier binary. It can be repeated.`,
		Args: cobra.NoArgs,
	}
	client := addAddressFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		result, err := client.FinalizeUpgrade(command.Context())
		if err != nil {
			return err
		}
		outcome := "finalized the upgrade"
		if result.ClusterVersion == result.PreviousVersion {
			outcome = "no node has a newer cluster version"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "%s; the cluster version is %d\n", outcome, result.ClusterVersion)
		return err
	}
	return command
}
