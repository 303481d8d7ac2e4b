// Command onetrip-mutate breaks each safety rule in turn and checks that a named test fails. It is a
// developer tool. Mutants exist only in a build overlay, so the source files are never changed.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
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
			return checkMutations(command.Context(), command.OutOrStdout(), selected)
		},
	}
	command.Flags().StringVar(&pattern, "run", "", "check only the mutations whose names match this regular expression")
	return command
}

// checkMutations prints one verdict for each mutation, and returns an error unless all are caught.
func checkMutations(ctx context.Context, output io.Writer, selected []mutation) error {
	var group errgroup.Group
	var mutex sync.Mutex
	group.SetLimit(runtime.GOMAXPROCS(0))
	failureCount := 0
	for _, m := range selected {
		group.Go(func() error {
			failure, err := m.runNamedTest(ctx, ".")
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				failureCount++
				fmt.Fprintf(output, "FAILED  %s: %v\n", m.name, err)
			} else {
				fmt.Fprintf(output, "caught  %s\n        %s: %.160s\n", m.name, m.test, failure)
			}
			return err
		})
	}
	if group.Wait() != nil {
		return fmt.Errorf("%d of %d mutations are not caught", failureCount, len(selected))
	}
	fmt.Fprintf(output, "all %d mutations are caught\n", len(selected))
	return nil
}
