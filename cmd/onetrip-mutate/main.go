// Command onetrip-mutate breaks each safety rule in turn and checks that a named test fails. It is a
// developer tool. Mutants exist only in a build overlay, so the source files are never changed.
package main

import (
	"fmt"
	"os"
	"regexp"
	"slices"

	"github.com/spf13/cobra"
)

func main() {
	if newRootCommand().Execute() != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var pattern string
	command := &cobra.Command{
		Use:          "onetrip-mutate",
		Short:        "Check that breaking each safety rule fails a test; run it in the repository's root",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			expression, err := regexp.Compile(pattern)
			if err != nil {
				return fmt.Errorf("--run: %w", err)
			}
			selected := slices.DeleteFunc(slices.Clone(mutations), func(m mutation) bool { return !expression.MatchString(m.name) })
			if len(selected) == 0 {
				return fmt.Errorf("--run %q matches no mutation", pattern)
			}
			return checkMutations(command.Context(), command.OutOrStdout(), ".", selected)
		},
	}
	command.Flags().StringVar(&pattern, "run", "", "check only the mutations whose names match this regular expression")
	return command
}
