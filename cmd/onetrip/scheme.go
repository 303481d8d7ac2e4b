package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/consensus/synthesis"
)

func newSchemeCommand() *cobra.Command {
	set := &cobra.Command{
		Use:   "set NAME --address ADMIN",
		Short: "Switch every partition to a scheme while traffic flows",
		Long:  "Switch every partition to a scheme while traffic flows.\nNAME is one of: " + strings.Join(synthesis.Names, ", ") + ".",
		Args:  cobra.ExactArgs(1),
	}
	client := addAddressFlag(set)
	set.RunE = func(command *cobra.Command, arguments []string) error {
		if err := client.SetScheme(command.Context(), arguments[0]); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "every partition runs %s\n", arguments[0])
		return err
	}
	command := &cobra.Command{
		Use:   "scheme",
		Short: "Select the replication scheme",
		// Without these, a mistyped subcommand would print the help and exit with status 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(set)
	return command
}
