package main

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

func newFaultCommand() *cobra.Command {
	var dataDirectory string
	command := &cobra.Command{
		Use:   "fault [flags] ACTION [ARG...]",
		Short: "Inject a fault into a local cluster",
		Long: "Inject a fault into the cluster that 'onetrip local' runs, and return once it is in force.\n" +
			"A TARGET is a site (tokyo) or a node (tokyo/0).\n\nActions:\n" + localcluster.DescribeActions(),
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			arguments, err := parseTrailingFlags(command, arguments)
			if err != nil {
				return err
			}
			if command.Flag("help").Changed || len(arguments) == 0 {
				return command.Help()
			}
			return localcluster.ApplyFault(command.Context(), dataDirectory, arguments[0], arguments[1:])
		},
	}
	command.Flags().StringVar(&dataDirectory, "data-dir", defaultLocalDirectory, "data `directory` of the local cluster")
	// Flag parsing stops at ACTION, so that a negative number is an argument.
	command.Flags().SetInterspersed(false)
	return command
}

// parseTrailingFlags parses the long flags among arguments and returns the other arguments.
func parseTrailingFlags(command *cobra.Command, arguments []string) ([]string, error) {
	for {
		index := slices.IndexFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--") })
		if index < 0 {
			return arguments, nil
		}
		if err := command.Flags().Parse(arguments[index:]); err != nil {
			return nil, err
		}
		arguments = slices.Concat(arguments[:index], command.Flags().Args())
	}
}
