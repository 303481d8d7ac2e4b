//go:build linux

package nodesim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/platform/version"
	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const (
	// ReplyLimit is the promised time for any reply.
	ReplyLimit = 4 * time.Second
	// settlingDuration lets the planner of a new cluster choose its scheme before the load starts.
	settlingDuration = 3 * time.Second
)

// Scenario describes one simulation.
type Scenario struct {
	Seed uint64
	// Workload has the topology too. Of its faults, only change_load and those that pause sites are supported.
	Workload     *workload.Workload
	NodesPerSite int    // 1 by default
	Scheme       string // auto by default
	CacheBytes   int64  // 32 MiB by default
	// MaxClockError is that of config.Cluster, for the nodes that start afterwards.
	MaxClockError time.Duration
	// ChangeRetention is that of config.Cluster, for the nodes that start afterwards.
	ChangeRetention time.Duration
	// TokenRetention, unless zero, is that of config.Cluster, for the nodes that start afterwards.
	TokenRetention time.Duration
	// DrainDelay is that of config.Cluster. Unless it is zero, the load avoids the nodes that are not ready.
	DrainDelay time.Duration
	// ClusterVersions is the first value of each Machine.ClusterVersions.
	ClusterVersions version.Range
	// Routing and MaxConnections are those of bench.Options, with its defaults.
	Routing        bench.Routing
	MaxConnections int
	// Warmup is the start of the load that the latencies exclude.
	Warmup time.Duration
	// InjectFaults is optional, and starts with the load. It must leave a connected majority, and no node paused or cut off.
	InjectFaults func(ctx context.Context, c *Cluster) error
	// ProbeSite is the site at whose first node the refunds are timed.
	ProbeSite int
	// Log gets the nodes' logs and the faults. It must be safe for concurrent use.
	Log io.Writer
}

// Result is what the clients of a simulation observed.
type Result struct {
	*bench.Report
	Refunds []Refund
	// TraceDigest is equal for two runs in which every segment had the same size and arrival time.
	TraceDigest uint64
}

// Run simulates scenario, and must be called in a synctest bubble. It returns an error if a node fails or does not
// become ready, or if the replicas' digests differ in the end. Wrong answers are in Result.Checks.
func Run(ctx context.Context, scenario Scenario) (*Result, error) {
	fiber.SetSimulator(getCurrentThread)
	ctx, reportFailure := context.WithCancelCause(ctx)
	defer reportFailure(nil)
	c := newCluster(scenario, reportFailure)
	defer c.killAll()
	result, err := c.runPhases(ctx)
	return result, cmp.Or(context.Cause(ctx), err)
}

func (c *Cluster) runPhases(ctx context.Context) (*Result, error) {
	if err := c.bootstrapCluster(ctx); err != nil {
		return nil, err
	}
	time.Sleep(settlingDuration)
	result, err := c.runLoad(ctx)
	if err != nil {
		return nil, err
	}
	result.TraceDigest = c.network.GetTraceDigest()
	return result, c.verifyReplicas(ctx)
}

func (c *Cluster) runLoad(ctx context.Context) (result *Result, err error) {
	file := &clusterfile.File{Sites: c.scenario.Workload.Topology.Sites}
	for _, m := range c.ListMachines() {
		file.Nodes = append(file.Nodes, clusterfile.Node{Name: m.Name, Site: m.Site, ClientAddress: m.ClientAddress})
		if c.scenario.DrainDelay > 0 {
			file.Nodes[len(file.Nodes)-1].AdminAddress = m.AdminAddress
		}
	}
	result = &Result{}
	result.Report, err = bench.Run(ctx, bench.Options{
		Cluster: file, Workload: c.scenario.Workload, Seed: c.scenario.Seed, Credentials: c.getCredentials(), HasSimulatedClock: true,
		Progress: io.Discard, ShouldPreload: true, HistoryLimit: bench.DefaultHistoryLimit,
		Routing: c.scenario.Routing, MaxConnections: cmp.Or(c.scenario.MaxConnections, bench.DefaultMaxConnections),
		ReplyTimeout: ReplyLimit, RecoveryTimeout: bench.DefaultRecoveryTimeout, Warmup: c.scenario.Warmup, ApplyFault: c.applyFault,
		ShouldFollowReadiness: c.scenario.DrainDelay > 0,
		RunBesideLoad: func(ctx context.Context) error {
			c.loadStart = time.Now()
			c.logger.Warn("simulator: the load starts")
			probedAddress := c.Sites[c.scenario.ProbeSite][0].ClientAddress
			var group errgroup.Group
			group.Go(func() (err error) {
				result.Refunds, err = c.probeRefunds(ctx, probedAddress)
				return err
			})
			if c.scenario.InjectFaults != nil {
				group.Go(func() error { return c.scenario.InjectFaults(ctx, c) })
			}
			return group.Wait()
		},
	})
	return result, err
}

func (c *Cluster) applyFault(_ context.Context, action string, sites []string) error {
	for _, name := range sites {
		site := slices.Index(c.scenario.Workload.Topology.Sites, name)
		if site < 0 || action != "pause" && action != "resume" {
			return fmt.Errorf("the simulator has no fault action %q for the target %q", action, name)
		}
		for _, m := range c.ListMachines(site) {
			m.SetPaused(action == "pause")
		}
	}
	return nil
}

func (c *Cluster) verifyReplicas(ctx context.Context) error {
	machines := c.ListMachines()
	for _, m := range slices.DeleteFunc(slices.Clone(machines), (*Machine).IsRunning) {
		m.Start()
	}
	if err := WaitUntilReady(ctx, machines...); err != nil {
		return err
	}
	verification, err := machines[0].GetAdminClient().Verify(ctx)
	if err != nil {
		return fmt.Errorf("verify the replicas: %w", err)
	}
	return verification.Check()
}
