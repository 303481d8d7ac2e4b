package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/network/security"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// Defaults of Options.
const (
	DefaultMaxConnections  = 64
	DefaultHistoryLimit    = 4_000_000
	DefaultReplyTimeout    = 5 * time.Second
	DefaultRecoveryTimeout = time.Minute
)

// Options configures a run.
type Options struct {
	Cluster  *clusterfile.File
	Workload *workload.Workload // already scaled
	// Credentials apply to the client and admin addresses.
	Credentials security.Credentials
	// ApplyFault executes one action of `onetrip fault`.
	ApplyFault func(ctx context.Context, action string, arguments []string) error
	// RunBesideLoad is optional. It starts with the load, and the run waits for it.
	RunBesideLoad func(ctx context.Context) error
	Progress      io.Writer
	Seed          uint64
	// Site and StartAt are for RunSite: the one site whose load this process generates, and when every
	// generator starts. Seed and StartAt together identify the run's keys.
	Site    string
	StartAt time.Time
	// Warmup is the initial part of the load that the latency and CPU figures exclude.
	Warmup time.Duration
	// ShouldPreload stores every register before the load starts.
	ShouldPreload bool
	// ReusedPrefix is the key prefix of an earlier run, or empty for new keys.
	ReusedPrefix string
	Routing      Routing
	// ShouldFollowReadiness sends no command to a node whose /readyz fails, as a load balancer does.
	ShouldFollowReadiness bool
	// MaxConnections bounds the connections for each node and class of operation.
	MaxConnections int
	// IsUnpipelined sends each request on the least recently used connection. Only the descriptor limit bounds their number.
	IsUnpipelined bool
	// BatchInterval is the least time between two sends of a site. Zero derives it from the rate.
	BatchInterval time.Duration
	// HistoryLimit is the expected number of operations on ordinary keys that are recorded and checked.
	HistoryLimit int
	// ReplyTimeout is how long a reply may take before its connection is closed.
	ReplyTimeout time.Duration
	// RecoveryTimeout is how long the preload and the final reads retry without success.
	RecoveryTimeout time.Duration
	// HasSimulatedClock must be set under testing/synctest, whose clock no kernel timer follows.
	HasSimulatedClock bool
}

func (o *Options) validateSettings() error {
	load := o.Workload
	clusterSites, workloadSites := slices.Sorted(slices.Values(o.Cluster.Sites)), slices.Sorted(slices.Values(load.Topology.Sites))
	meanFactor, _ := load.GetLoadFactors()
	// Each generator has an equal share of the value IDs, and one may have nearly all of the writes.
	maxWriteCount := math.MaxUint32 / 10 * 9
	if o.Site != "" {
		maxWriteCount /= len(workloadSites)
	}
	writeRate := meanFactor * load.WritesPerSecond
	if load.Booking != nil {
		// Only orders are numbered, and each site has an equal share of the numbers.
		maxWriteCount = math.MaxUint32/10*9 - load.KeyCount
		writeRate = 0
		for index := range workloadSites {
			writeRate = max(writeRate, meanFactor*load.GetRates(knowledge.Site(index), 1)[workload.ClassColdWrite]*float64(len(workloadSites)))
		}
	}
	switch {
	case o.Site != "" && !slices.Contains(workloadSites, o.Site):
		return fmt.Errorf("site is %q, expected one of %v", o.Site, workloadSites)
	case !slices.Equal(clusterSites, workloadSites):
		return fmt.Errorf("the cluster has the sites %v, but the workload has %v; pass the cluster's topology file with --topology", clusterSites, workloadSites)
	case o.Warmup < 0 || o.Warmup >= load.GetDuration():
		return fmt.Errorf("warmup is %v, expected at least 0 and less than the duration of %v", o.Warmup, load.GetDuration())
	case !slices.Contains([]Routing{"", RoutingTopology, RoutingClient, RoutingDirect}, o.Routing):
		return fmt.Errorf("routing is %q, expected %s, %s or %s", o.Routing, RoutingTopology, RoutingClient, RoutingDirect)
	case o.MaxConnections < 1:
		return fmt.Errorf("connections is %d, expected at least 1", o.MaxConnections)
	case o.HistoryLimit < 1:
		return fmt.Errorf("history-limit is %d, expected at least 1", o.HistoryLimit)
	case o.BatchInterval < 0:
		return fmt.Errorf("batch-interval is %v, expected at least 0", o.BatchInterval)
	case o.ReplyTimeout <= 0 || o.RecoveryTimeout <= 0:
		return fmt.Errorf("reply-timeout is %v and recovery-timeout is %v, expected more than 0", o.ReplyTimeout, o.RecoveryTimeout)
	case o.ShouldPreload && o.ReusedPrefix != "":
		return errors.New("preload and reuse exclude each other")
	case len(o.ReusedPrefix) > maxPrefixSize:
		return fmt.Errorf("the reused prefix has %d bytes, expected at most %d", len(o.ReusedPrefix), maxPrefixSize)
	case writeRate*load.DurationSeconds > float64(maxWriteCount):
		return fmt.Errorf("%v writes per second for %v s exceed the %d writes of one run", writeRate, load.DurationSeconds, maxWriteCount)
	}
	for _, fault := range load.Faults {
		for _, target := range fault.Targets {
			if site, _, isNode := strings.Cut(target, "/"); isNode && !hasNode(o.Cluster, site, target) {
				return fmt.Errorf("fault target %q is not a node: site %s has %d", target, site, len(o.Cluster.GetSiteNodes(site)))
			}
		}
	}
	return nil
}

func hasNode(cluster *clusterfile.File, site, target string) bool {
	for index := range cluster.GetSiteNodes(site) {
		if target == fmt.Sprintf("%s/%d", site, index) {
			return true
		}
	}
	return false
}
