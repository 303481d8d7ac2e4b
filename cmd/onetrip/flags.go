package main

import (
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/admin"
)

func addRequiredFlag(command *cobra.Command, value *string, name, usage string) {
	command.Flags().StringVar(value, name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
}

// addAddressFlag returns a client for the node that the command's --address flag names, with the
// credentials of addCredentialFlags.
func addAddressFlag(command *cobra.Command) *admin.Client {
	client := &admin.Client{}
	addRequiredFlag(command, &client.Address, "address", "admin address of any node, as `host:port`")
	addCredentialFlags(command, &client.Credentials)
	return client
}

// report is a command's result, which is printed as a table or as JSON.
type report interface {
	WriteTable(output io.Writer) error
}

// addJSONFlag returns a function that prints a report in the form that the --json flag selects.
func addJSONFlag(command *cobra.Command) func(report) error {
	isJSON := command.Flags().Bool("json", false, "print JSON instead of a table")
	return func(printed report) error {
		if !*isJSON {
			return printed.WriteTable(command.OutOrStdout())
		}
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(printed)
	}
}
