package main

import "github.com/spf13/cobra"

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --address ADMIN",
		Short: "Show health, measured delays, and each partition's epoch and scheme",
		Args:  cobra.NoArgs,
	}
	client, printReport := addAddressFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := client.GetStatus(command.Context())
		if err != nil {
			return err
		}
		return printReport(&status)
	}
	return command
}
