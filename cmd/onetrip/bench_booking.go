package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/workload"
	"github.com/vurelia/onetrip/workloads"
)

// singleShowFlags describes workloads/booking.json reduced to one show that sells out.
type singleShowFlags struct {
	duration, holdDuration, refundTimeout time.Duration
	holdsPerSecond                        float64
	seatCount, holdsPerSale               int
}

func newBenchBookingCommand() *cobra.Command {
	command := &cobra.Command{Use: "booking --cluster FILE", Short: "Run the booking workload on one show, without a workload file", Args: cobra.NoArgs}
	var show singleShowFlags
	flags := benchFlags{printReport: addJSONFlag(command)}
	options := bench.Options{HistoryLimit: bench.DefaultHistoryLimit, ReplyTimeout: bench.DefaultReplyTimeout, RecoveryTimeout: bench.DefaultRecoveryTimeout}
	addRequiredFlag(command, &flags.clusterPath, "cluster", "the cluster's `file` cluster.json")
	addCredentialFlags(command, &options.Credentials)
	set := command.Flags()
	set.DurationVar(&show.duration, "duration", 30*time.Second, "length of the load")
	set.Float64Var(&show.holdsPerSecond, "rate", 200, "sessions per second, each of which places one hold")
	set.IntVar(&show.seatCount, "seats", 5000, "seats of a sale; its quota is a quarter of them")
	set.IntVar(&show.holdsPerSale, "sessions-per-show", 1000, "sessions after which the next sale opens")
	set.DurationVar(&show.holdDuration, "hold-duration", 2*time.Second, "time after which an abandoned hold expires")
	set.DurationVar(&show.refundTimeout, "refund-timeout", time.Second, "time after its expiry within which a hold must be refunded")
	set.IntVar(&options.MaxConnections, "connections", bench.DefaultMaxConnections, "most connections for each node and class of operation")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Cluster, err = clusterfile.Load(flags.clusterPath); err != nil {
			return err
		}
		if options.Workload, err = show.buildWorkload(options.Cluster.Sites); err != nil {
			return err
		}
		options.Progress, options.Seed = command.ErrOrStderr(), uint64(rand.Uint32())
		report, err := bench.Run(command.Context(), options)
		if err != nil {
			return err
		}
		return printVerdict(command, flags, report)
	}
	return command
}

func (f singleShowFlags) buildWorkload(sites []string) (*workload.Workload, error) {
	if !(f.duration > 0 && f.holdsPerSecond > 0 && f.holdDuration > 0 && f.refundTimeout > 0 && f.seatCount > 0 && f.holdsPerSale > 0) {
		return nil, fmt.Errorf("duration, rate, seats, sessions-per-show, hold-duration and refund-timeout are %v, %v, %d, %d, %v and %v, expected positive values",
			f.duration, f.holdsPerSecond, f.seatCount, f.holdsPerSale, f.holdDuration, f.refundTimeout)
	}
	load, err := workload.Parse(workloads.Booking)
	if err != nil {
		return nil, err
	}
	if !slices.Equal(load.Topology.Sites, sites) {
		// cluster.json has no round trips, so the floors of other sites are reported as 0.
		weights := slices.Repeat([]float64{1}, len(sites))
		load.Topology = &topology.Topology{Sites: sites, Weights: weights, RoundTrips: slices.Repeat([][]time.Duration{make([]time.Duration, len(sites))}, len(sites))}
		load.Hot.SiteWeights = weights
	}
	factor, settings := f.holdsPerSecond/load.GetHoldRate(), load.Booking
	load.WritesPerSecond, load.ReadsPerSecond = factor*load.WritesPerSecond, factor*load.ReadsPerSecond
	load.DurationSeconds, load.Hot.KeyCount, load.KeyCount = f.duration.Seconds(), 1, 10_000
	settings.SaleSeconds, settings.SeatsPerHold = float64(f.holdsPerSale)/f.holdsPerSecond, float64(f.seatCount)/float64(f.holdsPerSale)
	settings.HoldSeconds, settings.RefundTimeoutSeconds = f.holdDuration.Seconds(), f.refundTimeout.Seconds()
	settings.SeatMapsPerSecond, settings.SeatMapSize = f.holdsPerSecond/20, f.seatCount
	settings.SelloutShare, settings.SelloutQuotaShare = 1, 0.25
	settings.RetryShare, settings.LateConfirmationShare = 0.1, 0.1
	return load, load.Validate()
}
