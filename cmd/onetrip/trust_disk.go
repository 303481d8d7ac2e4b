package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

func newTrustDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trust-disk --address ADMIN",
		Short: "State that a rebooted node's disk was not rolled back",
		Long: "State that the disk of the node at ADMIN was not rolled back, so that any majority of sites resumes after a reboot.\n" +
			"The node refuses a copy of its files, but cannot notice a restored volume, with which this can lose acknowledged writes.\n" +
			"Starting more sites is always safe.",
		Args: cobra.NoArgs,
	}
	client := addAddressFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := client.TrustDisk(command.Context()); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "the node's disk is trusted until its next reboot")
		return err
	}
	return command
}
