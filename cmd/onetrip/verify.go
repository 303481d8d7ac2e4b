package main

import "github.com/spf13/cobra"

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify --address ADMIN",
		Short: "Compare the digests of all replicas at one timestamp",
		Long: "Compare the digests of all replicas at one timestamp, while traffic flows.\n" +
			"Exits 1 if two replicas differ, or if fewer than a majority of a partition answer.",
		Args: cobra.NoArgs,
	}
	client, printReport := addAddressFlag(command), addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		verification, err := client.Verify(command.Context())
		if err != nil {
			return err
		}
		if err := printReport(&verification); err != nil {
			return err
		}
		return verification.Check()
	}
	return command
}
