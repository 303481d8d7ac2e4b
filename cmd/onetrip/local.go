package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/topology"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
)

const defaultLocalDirectory = "data"

func newLocalCommand() *cobra.Command {
	var options localcluster.Options
	var topologyPath string
	var maxClockError time.Duration
	command := &cobra.Command{
		Use:   "local",
		Short: "Run a cluster on this machine, with wide-area delays injected",
		Long: `Run a cluster of 'onetrip serve' processes on loopback, with a topology's delays injected,
until SIGINT or SIGTERM. The same --data-dir resumes the same data, and omitted flags keep
their previous values.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			// Options treats a zero value as omitted.
			for _, name := range []string{"topology", "nodes-per-site", "partitions", "base-port", "scheme", "status-interval", "token-retention", "change-retention", "shard-topology", "cache-bytes"} {
				if flag := command.Flag(name); flag.Changed && flag.Value.String() == flag.DefValue {
					return fmt.Errorf("%q is not a valid value of --%s", flag.Value, name)
				}
			}
			if topologyPath != "" {
				if options.Topology, err = topology.Load(topologyPath); err != nil {
					return err
				}
			}
			if command.Flag("max-clock-error").Changed {
				options.MaxClockError = &maxClockError
			}
			options.Progress = command.ErrOrStderr()
			// A closed output does not end the cluster. A closed terminal stops it in order.
			signal.Ignore(syscall.SIGPIPE)
			ctx := command.Context()
			if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it.
				var stop context.CancelFunc
				ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
				defer stop()
			}
			return runLocalCluster(ctx, options, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.DataDirectory, "data-dir", defaultLocalDirectory, "`directory` of the configuration, logs and data")
	flags.StringVar(&topologyPath, "topology", "", "topology `file` (default: the embedded ring7)")
	flags.IntVar(&options.NodesPerSite, "nodes-per-site", 0, "nodes at each site (default 1)")
	flags.IntVar(&options.PartitionCount, "partitions", 0, "number of partitions (default: nodes per site)")
	flags.IntVar(&options.BasePort, "base-port", 0, fmt.Sprintf("first of 4 x nodes + 1 consecutive ports (default %d)", localcluster.DefaultBasePort))
	flags.StringVar(&options.Scheme, "scheme", "", fmt.Sprintf("commit scheme: %s (default %s)", strings.Join(synthesis.Names, ", "), config.DefaultScheme))
	flags.DurationVar(&options.StatusInterval, "status-interval", 0, fmt.Sprintf("time between log flushes under load (default %s)", config.DefaultStatusInterval))
	flags.DurationVar(&options.TokenRetention, "token-retention", 0, fmt.Sprintf("how long the result of a write with a token is kept (default %s)", config.DefaultTokenRetention))
	flags.DurationVar(&options.ChangeRetention, "change-retention", 0, "how long changes stay on disk for onetrip changes, such as 1h (default none)")
	flags.DurationVar(&maxClockError, "max-clock-error", 0, "turn on local reads with this bound on the error of a wall clock, such as 1ms; 0 turns them off")
	flags.StringVar((*string)(&options.ShardTopology), "shard-topology", "", "with owners, each shard address is the master of its node's slots, as in Redis Cluster (default handshake)")
	flags.Int64Var(&options.CacheBytes, "cache-bytes", 0, "memory for each node's cached data (default: a share of this machine's, at most 3 GiB)")
	flags.BoolVar(&options.IsSecure, "secure", false, "use TLS and the user admin, with the files certificates/ca.crt and admin.password in the data directory")
	return command
}

// runLocalCluster runs a cluster until ctx is canceled.
func runLocalCluster(ctx context.Context, options localcluster.Options, output io.Writer) error {
	cluster, err := localcluster.Start(ctx, options)
	if errors.Is(err, context.Canceled) {
		return nil
	}
	if err != nil {
		return err
	}
	file := cluster.GetFile()
	for _, site := range file.Sites {
		node := file.GetSiteNodes(site)[0]
		fmt.Fprintf(output, "  %-14s client %s  admin %s\n", node.Name, node.ClientAddress, node.AdminAddress)
	}
	fmt.Fprintf(output, "ready: %d nodes at %d sites, listed in %s\n", len(file.Nodes), len(file.Sites), filepath.Join(cluster.GetDataDirectory(), clusterfile.Name))
	<-ctx.Done()
	return cluster.Stop()
}
