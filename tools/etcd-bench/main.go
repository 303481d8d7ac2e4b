// Command etcd-bench measures etcd and then Onetrip with the same delays and the same arrivals, and
// prints one table. It is a separate module so that Onetrip does not depend on etcd's client.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/topologies"
)

// options holds the command line.
type options struct {
	topology                     *topology.Topology
	onetripPath, dataDirectory   string
	basePort                     int
	nodesPerSite, partitionCount int
	duration, stepDuration       time.Duration
	rate, minPeak, maxPeak       float64
}

func main() {
	log.SetFlags(log.Ltime)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compareSystems(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "etcd-bench:", err)
		os.Exit(1)
	}
}

func parseOptions(arguments []string) (o options, err error) {
	set := flag.NewFlagSet("etcd-bench", flag.ExitOnError)
	topologyPath := set.String("topology", "", "topology file (default ring7)")
	set.StringVar(&o.onetripPath, "onetrip", "bin/onetrip", "the onetrip binary")
	set.IntVar(&o.basePort, "base-port", 7600, "first loopback port of both clusters")
	set.IntVar(&o.nodesPerSite, "nodes-per-site", 1, "Onetrip nodes at each site")
	set.IntVar(&o.partitionCount, "partitions", 0, "Onetrip partitions (default: one for each node of a site)")
	set.DurationVar(&o.duration, "duration", 8*time.Second, "measured time of each latency case, in whole seconds")
	set.DurationVar(&o.stepDuration, "step-duration", 3*time.Second, "measured time of each rate in the search for the peak, in whole seconds")
	set.Float64Var(&o.rate, "rate", 700, "operations per second of the write and read cases")
	set.Float64Var(&o.minPeak, "min-peak", 10_000, "first rate of the search for the peak")
	set.Float64Var(&o.maxPeak, "max-peak", 640_000, "highest rate of the search for the peak")
	if err := set.Parse(arguments); err != nil {
		return o, err
	}
	switch {
	case set.NArg() > 0:
		return o, fmt.Errorf("unexpected argument %q", set.Arg(0))
	case min(o.duration, o.stepDuration) <= 0 || o.duration%time.Second != 0 || o.stepDuration%time.Second != 0:
		return o, fmt.Errorf("duration is %v and step-duration is %v, expected positive whole seconds", o.duration, o.stepDuration)
	case !(o.rate > 0 && o.minPeak > 0 && o.minPeak <= o.maxPeak):
		return o, fmt.Errorf("rate is %v, min-peak is %v and max-peak is %v, expected rate > 0 and 0 < min-peak <= max-peak", o.rate, o.minPeak, o.maxPeak)
	case *topologyPath == "":
		o.topology, err = topology.Parse(topologies.Ring7)
	default:
		o.topology, err = topology.Load(*topologyPath)
	}
	return o, err
}

func compareSystems(ctx context.Context, arguments []string) (err error) {
	o, err := parseOptions(arguments)
	if err != nil {
		return err
	}
	if _, err := os.Stat(o.onetripPath); err != nil {
		return fmt.Errorf("the onetrip binary: %w", err)
	}
	if o.dataDirectory, err = os.MkdirTemp("", "etcd-bench"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.dataDirectory)) }()
	var results []systemResult
	for _, start := range []func(context.Context, options) (system, error){startEtcd, startOnetrip} {
		started, err := start(ctx, o)
		if err != nil {
			return err
		}
		result, err := measureSystem(ctx, started, o)
		if err := errors.Join(err, started.stopCluster()); err != nil {
			return err
		}
		results = append(results, result)
	}
	return writeTable(os.Stdout, o.topology, results)
}
