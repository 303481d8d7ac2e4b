package main

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/testing/bench/scenario"
)

func newBenchExpiryCommand() *cobra.Command {
	var options scenario.ExpiryOptions
	command := newScenarioCommand("expiry", "Time and check the refunds of many abandoned holds",
		func(ctx context.Context, cluster scenario.Cluster) (*scenario.Report, error) {
			options.Cluster = cluster
			return scenario.RunExpiry(ctx, options)
		})
	set := command.Flags()
	set.IntVar(&options.HoldCount, "holds", 1_000_000, "number of holds")
	set.IntVar(&options.CounterCount, "counters", 3000, "number of counters that the holds refund")
	set.DurationVar(&options.Window, "window", time.Minute, "time over which the holds are placed, and over which they expire")
	return command
}

func newBenchCommandsCommand() *cobra.Command {
	var options scenario.CommandOptions
	var filter string
	command := newScenarioCommand("commands", "Time every command with small and large inputs",
		func(ctx context.Context, cluster scenario.Cluster) (_ *scenario.Report, err error) {
			if options.Filter, err = regexp.Compile(filter); err != nil {
				return nil, fmt.Errorf("filter: %w", err)
			}
			options.Cluster = cluster
			return scenario.RunCommands(ctx, options)
		})
	command.Flags().IntVar(&options.RepeatCount, "repeats", 3, "runs of each case")
	command.Flags().StringVar(&filter, "filter", "", "regular expression that selects cases by name")
	return command
}

func newScenarioCommand(name, summary string, run func(context.Context, scenario.Cluster) (*scenario.Report, error)) *cobra.Command {
	command := &cobra.Command{Use: name + " --cluster FILE", Short: summary, Args: cobra.NoArgs}
	var clusterPath string
	addRequiredFlag(command, &clusterPath, "cluster", "the cluster's `file` cluster.json")
	var credentials security.Credentials
	addCredentialFlags(command, &credentials)
	printReport := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		cluster, err := clusterfile.Load(clusterPath)
		if err != nil {
			return err
		}
		report, err := run(command.Context(), scenario.Cluster{File: cluster, Credentials: credentials})
		if err != nil {
			return err
		}
		if err = printReport(report); report.ViolationCount > 0 {
			return fmt.Errorf("the cluster gave wrong answers: %d violations", report.ViolationCount)
		}
		return err
	}
	return command
}
