package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// inconclusiveExitStatus tells scripts that the checks neither passed nor found a wrong answer.
const inconclusiveExitStatus = 2

// benchFlags holds the flags that are not fields of bench.Options.
type benchFlags struct {
	clusterPath, workloadPath, topologyPath string
	recordPath                              string
	overloadFactor                          float64
	overloadOffset, overloadDuration        time.Duration
	keyCount                                int
	preloadsOnly, spreadsRandomly           bool
	scale, cartShare                        float64
	duration                                time.Duration
	printsTimeline                          bool
	printReport                             func(report) error
}

// benchReport has the JSON form of bench.Report.
type benchReport struct {
	*bench.Report
	hasTimeline bool
}

func (r benchReport) WriteTable(output io.Writer) error {
	_, err := io.WriteString(output, r.FormatText(r.hasTimeline))
	return err
}

func newBenchCommand() *cobra.Command {
	var flags benchFlags
	var options bench.Options
	command := &cobra.Command{
		Use:   "bench --cluster FILE --workload FILE",
		Short: "Measure a cluster under open-loop load and check its answers",
		Long: "Measure a cluster under open-loop load and check its answers.\n\n" +
			"Exits with status 1 on a wrong answer, and 2 if a check was inconclusive.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			adviseHugeHeap()
			if !command.Flags().Changed("seed") {
				if options.Site != "" {
					return errors.New("--site needs --seed, the same for every generator")
				}
				options.Seed = uint64(rand.Uint32())
			}
			return runBench(command, flags, options)
		},
	}
	set := command.Flags()
	addRequiredFlag(command, &flags.clusterPath, "cluster", "the cluster's `file` cluster.json")
	addRequiredFlag(command, &flags.workloadPath, "workload", "workload `file`")
	addCredentialFlags(command, &options.Credentials)
	command.AddCommand(newBenchMergeCommand(), newBenchBookingCommand(), newBenchExpiryCommand(), newBenchCommandsCommand())
	set.StringVar(&flags.topologyPath, "topology", "", "topology `file` that replaces the workload's site names and round trips")
	set.Float64Var(&flags.scale, "scale", 1, "factor for the rates, the key counts and the total stock")
	set.IntVar(&flags.keyCount, "keys", 0, "number of ordinary keys, whatever the scale (default: the workload's key_count, scaled)")
	set.Float64Var(&flags.cartShare, "cart-share", 0, "share of a booking workload's holds that are carts of several shows (default: its cart_share)")
	set.DurationVar(&flags.duration, "duration", 0, "length of the load, such as 30s (default: the workload's duration_s)")
	flags.printReport = addJSONFlag(command)
	set.BoolVar(&flags.printsTimeline, "timeline", false, "print the timeline even without faults")
	set.DurationVar(&options.Warmup, "warmup", 0, "initial part of the load that the latency and CPU figures exclude")
	set.BoolVar(&options.ShouldPreload, "preload", false, "store key_count keys before the load")
	set.StringVar(&options.ReusedPrefix, "reuse", "", "use the keys of an earlier run, given its key prefix")
	set.StringVar((*string)(&options.Routing), "routing", string(bench.RoutingTopology),
		"topology: as a stock cluster client at the shard addresses; client: to random client addresses; direct: to the owners' client addresses")
	set.BoolVar(&flags.spreadsRandomly, "spread-randomly", false, "the same as --routing client")
	command.MarkFlagsMutuallyExclusive("routing", "spread-randomly")
	set.IntVar(&options.MaxConnections, "connections", bench.DefaultMaxConnections, "most connections for each node and class of operation")
	set.BoolVar(&options.IsUnpipelined, "unpipelined", false, "give each request a connection to itself, as a client's pool does; ignores --connections")
	set.DurationVar(&options.BatchInterval, "batch-interval", 0, "least time between two sends of a site (default: 100us to 1ms, by rate)")
	set.IntVar(&options.HistoryLimit, "history-limit", bench.DefaultHistoryLimit, "operations on ordinary keys to record and check")
	set.DurationVar(&options.ReplyTimeout, "reply-timeout", bench.DefaultReplyTimeout, "time after which a connection without a reply is closed")
	set.DurationVar(&options.RecoveryTimeout, "recovery-timeout", bench.DefaultRecoveryTimeout, "time for which the preload and the final reads retry")
	set.Uint64Var(&options.Seed, "seed", 0, "seed of the arrival times and keys (default: random)")
	set.Float64Var(&flags.overloadFactor, "overload", 1, "factor for the rates during --overload-for")
	set.DurationVar(&flags.overloadOffset, "overload-at", 20*time.Second, "offset of --overload from the start of the load")
	set.DurationVar(&flags.overloadDuration, "overload-for", 30*time.Second, "length of --overload")
	set.BoolVar(&flags.preloadsOnly, "preload-only", false, "store key_count keys, or the share of --site, print their prefix for --reuse and exit")
	set.StringVar(&options.Site, "site", "", "generate the load of this site only, for 'bench merge'")
	set.TimeVar(&options.StartAt, "start-at", time.Time{}, []string{time.RFC3339}, "with --site: when every generator starts, such as 2030-01-02T15:04:05Z")
	set.StringVar(&flags.recordPath, "record", "", "with --site: `file` for the measurements and the history")
	command.MarkFlagsRequiredTogether("start-at", "record")
	command.MarkFlagsMutuallyExclusive("preload-only", "record")
	return command
}

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge RECORD...",
		Short: "Report on and check a run of one generator a site",
		Args:  cobra.MinimumNArgs(1),
	}
	flags := benchFlags{printReport: addJSONFlag(command)}
	command.Flags().BoolVar(&flags.printsTimeline, "timeline", false, "print the timeline even without faults")
	clockUncertainty := command.Flags().Duration("clock-uncertainty", bench.DefaultClockUncertainty, "largest difference between the clocks of two generators")
	command.RunE = func(command *cobra.Command, paths []string) error {
		report, err := bench.Merge(command.Context(), paths, *clockUncertainty, command.ErrOrStderr())
		if err != nil {
			return err
		}
		return printVerdict(command, flags, report)
	}
	return command
}

func runBench(command *cobra.Command, flags benchFlags, options bench.Options) (err error) {
	if options.Workload, err = loadBenchWorkload(flags); err != nil {
		return err
	}
	if options.Cluster, err = clusterfile.Load(flags.clusterPath); err != nil {
		return err
	}
	if flags.spreadsRandomly {
		options.Routing = bench.RoutingClient
	}
	options.Progress = command.ErrOrStderr()
	options.ApplyFault = func(ctx context.Context, action string, arguments []string) error {
		return localcluster.ApplyFault(ctx, filepath.Dir(flags.clusterPath), action, arguments)
	}
	if flags.preloadsOnly {
		keyPrefix, err := bench.Preload(command.Context(), options)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), keyPrefix)
		}
		return err
	}
	if flags.recordPath != "" {
		return recordSite(command.Context(), options, flags.recordPath)
	}
	report, err := bench.Run(command.Context(), options)
	if err != nil {
		return err
	}
	return printVerdict(command, flags, report)
}

// recordSite creates its file before the load, so that a bad path does not waste a run. A failed
// run leaves an earlier record at path unchanged.
func recordSite(ctx context.Context, options bench.Options, path string) error {
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return fmt.Errorf("create the record: %w", err)
	}
	if err := errors.Join(bench.RunSite(ctx, options, file), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

// printVerdict prints report and turns its verdict into the exit status.
func printVerdict(command *cobra.Command, flags benchFlags, report *bench.Report) error {
	err := flags.printReport(benchReport{report, flags.printsTimeline})
	switch report.Checks.Verdict {
	case history.VerdictFailed:
		return fmt.Errorf("the cluster gave wrong answers: %d violations", report.Checks.ViolationCount)
	case history.VerdictInconclusive:
		fmt.Fprintln(command.ErrOrStderr(), "onetrip: the checks were inconclusive:", report.Checks.Inconclusive[0])
		os.Exit(inconclusiveExitStatus)
	}
	return err
}

func loadBenchWorkload(flags benchFlags) (*workload.Workload, error) {
	load, err := workload.Load(flags.workloadPath)
	if err != nil {
		return nil, err
	}
	if flags.topologyPath != "" {
		replacement, err := topology.Load(flags.topologyPath)
		if err != nil {
			return nil, err
		}
		if err := load.ReplaceDelays(replacement); err != nil {
			return nil, err
		}
	}
	if flags.duration != 0 {
		load.DurationSeconds = flags.duration.Seconds()
	}
	if flags.overloadFactor != 1 {
		if flags.overloadOffset >= load.GetDuration() {
			return nil, fmt.Errorf("overload-at is %v, expected less than the duration of %v", flags.overloadOffset, load.GetDuration())
		}
		load.Faults = append(load.Faults, workload.Fault{
			Kind: workload.KindChangeLoad, Factor: flags.overloadFactor, AtSeconds: flags.overloadOffset.Seconds(), ForSeconds: new(flags.overloadDuration.Seconds()),
		})
	}
	if err := load.Scale(flags.scale); err != nil {
		return nil, err
	}
	load.KeyCount = cmp.Or(flags.keyCount, load.KeyCount)
	if load.Booking != nil {
		load.Booking.CartShare = cmp.Or(flags.cartShare, load.Booking.CartShare)
	} else if flags.cartShare != 0 {
		return nil, errors.New("--cart-share needs a workload with a booking object")
	}
	return load, load.Validate()
}
