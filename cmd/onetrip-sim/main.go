// Command onetrip-sim runs the deterministic simulator of the protocol core. It is a developer tool.
package main

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/testing/sim"
)

// garbageCollectionPercent trades memory for speed: a seed allocates much and retains little.
const garbageCollectionPercent = 1000

func main() {
	debug.SetGCPercent(garbageCollectionPercent)
	if newRootCommand().Execute() != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var seed uint64
	var seedRange string
	command := &cobra.Command{
		Use:          "onetrip-sim (--seed N | --seeds A:B)",
		Short:        "Run the protocol core under random faults and check every answer",
		Args:         cobra.NoArgs,
		SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("seed") {
				return traceSeed(command.OutOrStdout(), seed)
			}
			return runSeedRange(command.OutOrStdout(), seedRange)
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 0, "run one seed and print its trace")
	command.Flags().StringVar(&seedRange, "seeds", "", "run the seeds from A up to but excluding B, on GOMAXPROCS cores")
	command.AddCommand(newExploreCommand())
	command.MarkFlagsOneRequired("seed", "seeds")
	command.MarkFlagsMutuallyExclusive("seed", "seeds")
	return command
}

func traceSeed(output io.Writer, seed uint64) error {
	buffered := bufio.NewWriter(output)
	report := sim.RunSeed(seed, buffered)
	if err := buffered.Flush(); err != nil {
		return fmt.Errorf("write the trace: %w", err)
	}
	return printFailures(output, report)
}

func runSeedRange(output io.Writer, seedRange string) error {
	var first, end uint64
	if _, err := fmt.Sscanf(seedRange+"\n", "%d:%d\n", &first, &end); err != nil || first >= end {
		return fmt.Errorf("--seeds %q must be A:B with integers 0 <= A < B", seedRange)
	}
	start, workerCount := time.Now(), runtime.GOMAXPROCS(0)
	report := sim.RunSeeds(first, end, workerCount)
	printCounts(output, report.Counts)
	fmt.Fprintf(output, "%d seeds in %v on %d cores, digest %016x\n", end-first, time.Since(start).Round(time.Millisecond), workerCount, report.Digest)
	return printFailures(output, report)
}

func printCounts(output io.Writer, counts sim.Counts) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%-24s %d\n", name, counts[name])
	}
}

func printFailures(output io.Writer, report sim.Report) error {
	for _, failure := range report.Failures {
		fmt.Fprintf(output, "seed %d: %v\n", failure.Seed, failure.Err)
	}
	if len(report.Failures) > 0 {
		return fmt.Errorf("%d seeds failed", len(report.Failures))
	}
	return nil
}
