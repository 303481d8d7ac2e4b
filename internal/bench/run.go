// Package bench drives a cluster with an open-loop workload, measures latency and checks the answers.
//
// Each site has one goroutine that generates operations and queues them on pipelined connections.
// Each connection has a writer and a reader; the reader validates replies and records them.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/clusterfile"
	"github.com/vurelia/onetrip/internal/history"
	"github.com/vurelia/onetrip/internal/workload"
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
	// ApplyFault executes one action of `onetrip fault`.
	ApplyFault func(ctx context.Context, action string, arguments []string) error
	Progress   io.Writer
	Seed       uint64
	// Warmup is the initial part of the load that the latency and CPU figures exclude.
	Warmup time.Duration
	// ShouldPreload stores every register before the load starts.
	ShouldPreload bool
	// ReusedPrefix is the key prefix of an earlier run, or empty for new keys.
	ReusedPrefix string
	// ShouldSpreadRandomly sends each command to any node of its site, not to the owner of its slot.
	ShouldSpreadRandomly bool
	// MaxConnections bounds the connections for each node and class of operation.
	MaxConnections int
	// BatchInterval is the least time between two sends of a site. Zero derives it from the rate.
	BatchInterval time.Duration
	// HistoryLimit is the expected number of operations on ordinary keys that are recorded and checked.
	HistoryLimit int
	// ReplyTimeout is how long a reply may take before its connection is closed.
	ReplyTimeout time.Duration
	// RecoveryTimeout is how long the preload and the final reads retry without success.
	RecoveryTimeout time.Duration
}

func (o *Options) validate() error {
	load := o.Workload
	clusterSites, workloadSites := slices.Sorted(slices.Values(o.Cluster.Sites)), slices.Sorted(slices.Values(load.Topology.Sites))
	switch {
	case !slices.Equal(clusterSites, workloadSites):
		return fmt.Errorf("the cluster has the sites %v, but the workload has %v; pass the cluster's topology file with --topology", clusterSites, workloadSites)
	case o.Warmup < 0 || o.Warmup >= load.GetDuration():
		return fmt.Errorf("warmup is %v, expected at least 0 and less than the duration of %v", o.Warmup, load.GetDuration())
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
	case load.WritesPerSecond*load.DurationSeconds > 0.9*math.MaxUint32:
		return fmt.Errorf("%v writes per second for %v s exceed the %d writes of one run", load.WritesPerSecond, load.DurationSeconds, math.MaxUint32/10*9)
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

// run is the state that the phases of a benchmark share.
type run struct {
	Options
	epoch      time.Time     // origin of every recorded time
	loadStart  time.Duration // from epoch; set before the first operation is queued
	dataset    *dataset
	sample     *keySample
	hottestKey workload.KeyIndex
	sites      []*site
	log        history.Log
	findings   findings
	metrics    *metricsCollector
	faults     []FaultReport

	progressMutex sync.Mutex
}

// Run executes the benchmark. A wrong answer is not an error: it is part of the report.
func Run(ctx context.Context, options Options) (*Report, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r := &run{
		Options:    options,
		epoch:      time.Now(),
		dataset:    newDataset(options.Workload, options.ReusedPrefix),
		sample:     newKeySample(options.Workload, options.HistoryLimit),
		hottestKey: options.Workload.GetHottestKey(),
		metrics:    newMetricsCollector(options.Cluster),
		faults:     []FaultReport{},
	}
	if err := r.discoverSites(ctx); err != nil {
		return nil, err
	}
	if err := r.storeInitialKeys(ctx); err != nil {
		return nil, err
	}
	if err := r.runLoad(ctx); err != nil {
		return nil, err
	}
	checks, err := r.checkHistory(ctx)
	if err != nil {
		return nil, err
	}
	return r.buildReport(checks), nil
}

// runLoad connects, generates the load while it injects the faults, and waits for the last reply.
func (r *run) runLoad(ctx context.Context) error {
	closeConnections := r.openConnections(ctx)
	defer closeConnections()
	if r.Warmup == 0 {
		r.metrics.scrapeNodes(ctx)
	}
	r.loadStart = r.getElapsed()
	group, groupContext := errgroup.WithContext(ctx)
	for _, current := range r.sites {
		group.Go(func() error { return r.generateLoad(groupContext, current) })
	}
	group.Go(func() error { return r.injectFaults(groupContext) })
	group.Go(func() error { return r.showLoadProgress(groupContext) })
	if r.Warmup > 0 {
		group.Go(func() error {
			defer r.metrics.scrapeNodes(groupContext)
			return r.sleepUntilOffset(groupContext, r.Warmup)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for r.hasPendingRequests() {
		if err := sleepFor(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	r.metrics.scrapeNodes(ctx)
	return nil
}

func (r *run) injectFaults(ctx context.Context) error {
	for _, step := range r.Workload.PlanFaults() {
		// A killed node's counters are lost, so they are read shortly before.
		if step.Offset > r.Warmup && (step.Action == "kill" || step.Action == "wipe") {
			if err := r.sleepUntilOffset(ctx, max(step.Offset-preFaultScrapeTimeout, r.Warmup)); err != nil {
				return err
			}
			scrapeContext, cancel := context.WithTimeout(ctx, preFaultScrapeTimeout)
			r.metrics.scrapeNodes(scrapeContext)
			cancel()
		}
		if err := r.sleepUntilOffset(ctx, step.Offset); err != nil {
			return err
		}
		description := strings.Join(append([]string{step.Action}, step.Arguments...), " ")
		if err := r.ApplyFault(ctx, step.Action, step.Arguments); err != nil {
			return fmt.Errorf("inject fault %q: %w", description, err)
		}
		offset := r.getElapsed() - r.loadStart
		r.faults = append(r.faults, FaultReport{AtSeconds: offset.Seconds(), Action: description})
		r.printProgress("fault at %.2f s: %s", offset.Seconds(), description)
	}
	return nil
}

func (r *run) showLoadProgress(ctx context.Context) error {
	duration := r.Workload.GetDuration()
	interval := max(time.Second, (duration / 20).Truncate(time.Second))
	var previous totals
	for offset := interval; offset <= duration; offset += interval {
		if err := r.sleepUntilOffset(ctx, offset); err != nil {
			return err
		}
		current := r.sumTotals()
		writeCount := current.writeCount - previous.writeCount
		r.printProgress("load %s %4.0f s  %7.0f writes/s  %7.0f reads/s  mean write %6.1f ms  %d failed",
			formatProgressBar(float64(offset)/float64(duration)), offset.Seconds(),
			float64(writeCount)/interval.Seconds(), float64(current.readCount-previous.readCount)/interval.Seconds(),
			computeRatio(convertToMilliseconds(current.writeLatencySum-previous.writeLatencySum), float64(writeCount)),
			current.failureCount-previous.failureCount)
		previous = current
	}
	return nil
}

func (r *run) printProgress(format string, arguments ...any) {
	r.progressMutex.Lock()
	defer r.progressMutex.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", arguments...)
}

func formatProgressBar(fraction float64) string {
	const width = 20
	return fmt.Sprintf("[%-*s]", width, strings.Repeat("=", int(fraction*width)))
}

func (r *run) getElapsed() time.Duration { return time.Since(r.epoch) }

func (r *run) sleepUntilOffset(ctx context.Context, offset time.Duration) error {
	return sleepFor(ctx, r.loadStart+offset-r.getElapsed())
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
