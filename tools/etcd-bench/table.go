package main

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/vurelia/onetrip/internal/cluster/topology"
)

func writeTable(output io.Writer, sites *topology.Topology, results []systemResult) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, result := range results {
		fmt.Fprintln(table, result.setup)
	}
	fmt.Fprint(table, "case\tsystem\tdone/s\tmean/p99 ms\tfloors\tunanswered\tCPU s/1000\n")
	for index := range results[0].cases {
		for _, result := range results {
			current := result.cases[index]
			milliseconds, floors := current.latency.Milliseconds, current.latency.Floors
			fmt.Fprintf(table, "%s\t%s\t%.1f\t%.0f/%.0f\t%.2f/%.2f\t%.0f%%\t", current.name, result.name, current.goodput,
				milliseconds.Mean, milliseconds.P99, floors.Mean, floors.P99, 100*current.unansweredShare)
			if index == len(result.cases)-1 {
				fmt.Fprintf(table, "%.3f", current.cpuSecondsPerThousand)
			}
			fmt.Fprintln(table)
		}
	}
	fmt.Fprintf(table, "grants of the hot key at %v/s:\nsite", highHotRate)
	for _, name := range sites.Sites {
		fmt.Fprintf(table, "\t%s", name)
	}
	for _, result := range results {
		fmt.Fprintf(table, "\n%s", result.name)
		for _, count := range result.hotSites {
			fmt.Fprintf(table, "\t%d", count)
		}
	}
	fmt.Fprintln(table)
	return table.Flush()
}
