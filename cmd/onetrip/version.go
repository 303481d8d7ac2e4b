package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/platform/version"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the release, the commit and the supported cluster versions",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(command.OutOrStdout(), version.Current)
			return err
		},
	}
}
