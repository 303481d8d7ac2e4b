package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/backup"
)

func newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes --address ADMIN --cursor-file FILE [--prefix P] [--snapshot]",
		Short: "Print every change of the keys as JSON Lines",
		Long: "Print every write, expiry and refund as JSON Lines, until SIGINT or SIGTERM. The changes of each key are in order.\n" +
			"FILE records what has been printed, so the same command resumes at any site, and may repeat the last lines.\n" +
			"If FILE does not exist, it starts at the present. The cluster needs change_retention.",
		Args: cobra.NoArgs,
	}
	var cursorPath string
	getOptions := addTransferFlags(command)
	addRequiredFlag(command, &cursorPath, "cursor-file", "`file` that records what has been printed")
	prefix := command.Flags().String("prefix", "", "print only the keys that start with this `text`")
	needsSnapshot := command.Flags().Bool("snapshot", false, "if the cursor file does not exist, first print all keys")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options := backup.ChangeOptions{Options: getOptions(), Prefix: []byte(*prefix), NeedsSnapshot: *needsSnapshot}
		return backup.PrintChanges(command.Context(), options, cursorPath, command.OutOrStdout(), func() {
			fmt.Fprintf(command.ErrOrStderr(), "following the changes, with the cursor in %s\n", cursorPath)
		})
	}
	return command
}
