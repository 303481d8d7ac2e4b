package main

import (
	"errors"

	"github.com/spf13/cobra"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --address ADMIN",
		Short: "Show health, measured delays, and each partition's epoch and scheme",
		Long: `Show health, measured delays, and each partition's epoch and scheme.

The exit status is 0 only if every partition serves clients, and no replicas differ.`,
		Args: cobra.NoArgs,
	}
	client, printReport := addAddressFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := client.GetStatusWithHealth(command.Context())
		if err != nil {
			return err
		}
		return errors.Join(printReport(&status), status.Check())
	}
	return command
}
