// Package bench drives a cluster with an open-loop workload, measures latency and checks the answers.
//
// Each site has one goroutine that generates operations and queues them on pipelined connections.
// Each connection has a writer and a reader; the reader validates replies and records them.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/cluster/clusterfile"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// run is the state that the phases of a benchmark share.
type run struct {
	Options
	epoch      time.Time     // origin of every recorded time
	loadStart  time.Duration // from epoch; set before the first operation is queued
	dataset    *dataset
	sample     *keySample
	hottestKey workload.KeyIndex
	sites      []*site
	loadSites  []*site            // those whose load this process generates
	loadNodes  []clusterfile.Node // of loadSites
	log        history.Log
	findings   findings
	metrics    *metricsCollector
	faults     []FaultReport
	booking    *bookingFlow // nil for plain commands

	setupMargin time.Duration // from the end of the setup to StartAt
	// Set by Merge only.
	clockUncertainty    time.Duration
	isHistoryIncomplete bool

	progressMutex sync.Mutex
}

// Run executes the benchmark for all sites. A wrong answer is not an error: it is part of the report.
func Run(ctx context.Context, options Options) (*Report, error) {
	if options.Site != "" || !options.StartAt.IsZero() {
		return nil, errors.New("site and start-at need record")
	}
	r, err := executeLoad(ctx, options)
	if err != nil {
		return nil, err
	}
	checks, err := r.checkHistory(ctx)
	if err != nil {
		return nil, err
	}
	return r.buildReport(checks), nil
}

// newRun returns a run whose sites have no nodes.
func newRun(options Options) *run {
	isDistributed := options.Site != "" || !options.StartAt.IsZero()
	runID := rand.Uint64()
	if isDistributed {
		runID = xxhash.Sum64String(fmt.Sprint(options.Seed, options.StartAt.UnixMicro()))
	}
	load := options.Workload
	r := &run{
		Options:    options,
		epoch:      time.Now(),
		dataset:    newDataset(load, options.ReusedPrefix, runID),
		sample:     newKeySample(load, options.HistoryLimit, isDistributed),
		hottestKey: load.GetHottestKey(),
		metrics:    newMetricsCollector(nil, options.Credentials),
		faults:     []FaultReport{},
	}
	if load.Booking != nil {
		r.booking = &bookingFlow{run: r, schedule: workload.NewSaleSchedule(load)}
	}
	for index, name := range load.Topology.Sites {
		statistics := newSiteStatistics(load.Topology.GetFloor(knowledge.Site(index)), load.GetDuration(), len(r.getCategoryNames()))
		r.sites = append(r.sites, &site{index: knowledge.Site(index), name: name, statistics: statistics})
	}
	return r
}

// connectRun returns a run that has reached its cluster.
func connectRun(ctx context.Context, options Options) (*run, error) {
	if err := options.validateSettings(); err != nil {
		return nil, err
	}
	r := newRun(options)
	for index, current := range r.sites {
		members := r.Cluster.GetSiteNodes(current.name)
		current.addNodes(members)
		if r.Site == current.name {
			r.dataset.generatorIndex, r.dataset.generatorCount = uint32(index), uint32(len(r.sites))
		}
		if r.Site == current.name || r.Site == "" {
			r.loadSites, r.loadNodes = append(r.loadSites, current), append(r.loadNodes, members...)
		}
	}
	r.metrics = newMetricsCollector(r.loadNodes, r.Credentials)
	return r, r.discoverSites(ctx)
}

// executeLoad returns a run that has stored its keys, sent its load and read the final state.
func executeLoad(ctx context.Context, options Options) (*run, error) {
	r, err := connectRun(ctx, options)
	if err != nil {
		return nil, err
	}
	if err := r.storeInitialKeys(ctx); err != nil {
		return nil, err
	}
	if err := r.runLoad(ctx); err != nil {
		return nil, err
	}
	if r.booking != nil {
		return r, ctx.Err()
	}
	if r.Site != "" {
		if err := r.sleepUntilOffset(ctx, r.Workload.GetDuration()+finalReadDelay); err != nil {
			return nil, err
		}
	}
	if err := r.readFinalState(ctx); err != nil {
		r.findings.addFinding(history.VerdictInconclusive, err.Error())
	}
	return r, ctx.Err()
}

// runLoad connects, generates the load while it injects the faults, and waits for the last reply.
func (r *run) runLoad(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	closeConnections := r.openConnections(ctx)
	defer closeConnections()
	if r.booking != nil {
		if err := r.booking.prepareSales(ctx); err != nil {
			return fmt.Errorf("open the sales: %w", err)
		}
	}
	scrapesAtStart := r.Warmup == 0 && r.Site == ""
	if scrapesAtStart {
		r.metrics.scrapeNodes(ctx)
	}
	if err := r.scheduleLoad(); err != nil {
		return err
	}
	if r.booking != nil {
		r.booking.startShows()
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, current := range r.loadSites {
		group.Go(func() error { return r.generateLoad(groupContext, current) })
	}
	group.Go(func() error { return r.injectFaults(groupContext) })
	group.Go(func() error { return r.showLoadProgress(groupContext) })
	if r.RunBesideLoad != nil {
		group.Go(func() error { return r.RunBesideLoad(groupContext) })
	}
	if !scrapesAtStart {
		group.Go(func() error {
			defer r.metrics.scrapeNodes(groupContext)
			return r.sleepUntilOffset(groupContext, r.Warmup)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for r.hasPendingRequests() {
		if err := timer.SleepFor(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	r.metrics.scrapeNodes(ctx)
	if r.booking != nil {
		r.booking.finishSales()
	}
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
		if r.dataset.generatorIndex > 0 {
			continue // The generator of the first site injects the faults.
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
			progress.FormatBar(float64(offset)/float64(duration)), offset.Seconds(),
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

func (r *run) getElapsed() time.Duration { return time.Since(r.epoch) }

func (r *run) sleepUntilOffset(ctx context.Context, offset time.Duration) error {
	return timer.SleepFor(ctx, r.loadStart+offset-r.getElapsed())
}
