package main

import (
	"fmt"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/testing/sim"
)

func newExploreCommand() *cobra.Command {
	var bound sim.Bound
	var schemeNames []string
	command := &cobra.Command{
		Use:   "explore",
		Short: "Run every schedule of a three-site cluster up to a bound",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if bound.RoundCount < 1 || bound.DeviationCount < 0 {
				return fmt.Errorf("--rounds %d must be at least 1, and --deviations %d at least 0", bound.RoundCount, bound.DeviationCount)
			}
			total := sim.Counts{}
			for _, name := range schemeNames {
				start := time.Now()
				counts, err := sim.Explore(name, bound, runtime.GOMAXPROCS(0))
				if err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "%s: %d schedules in %v\n", name, counts["Schedules"], time.Since(start).Round(time.Millisecond))
				total.Add(counts)
			}
			printCounts(command.OutOrStdout(), total)
			return nil
		},
	}
	command.Flags().IntVar(&bound.RoundCount, "rounds", 4, "number of flush rounds in which deviations occur")
	command.Flags().IntVar(&bound.DeviationCount, "deviations", 2, "highest number of deviations in one schedule")
	command.Flags().StringSliceVar(&schemeNames, "schemes", sim.ExploredSchemes, "schemes to explore")
	return command
}
