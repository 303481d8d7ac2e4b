package faults

import (
	"context"
	"io"
	"time"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// runUnderLoad runs the workload for duration and scenario from one second into it. The scenario must
// leave every site running and connected. Then it checks that every site serves, and checks the
// workload's history, the test's own writes and the replicas' digests.
func (c *testCluster) runUnderLoad(duration time.Duration, scenario func()) *bench.Report {
	c.t.Helper()
	return c.runBenchmark(bench.Options{}, time.Second, duration, scenario)
}

func (c *testCluster) runBenchmark(options bench.Options, scenarioOffset, duration time.Duration, scenario func()) *bench.Report {
	c.t.Helper()
	load := *c.workload
	load.DurationSeconds = duration.Seconds()
	// The only fault of the workload stands for the scenario, so the final reads wait for its end.
	load.Faults = []workload.Fault{{AtSeconds: scenarioOffset.Seconds(), Kind: "change_rtt", Factor: 1, Targets: c.sites}}
	started, finished, returned := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	options.ApplyFault = func(ctx context.Context, _ string, _ []string) error {
		close(started)
		select {
		case <-finished:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	options.Cluster, options.Workload, options.Progress, options.Seed = c.GetFile(), &load, io.Discard, *seed
	options.MaxConnections, options.HistoryLimit = bench.DefaultMaxConnections, bench.DefaultHistoryLimit
	options.ReplyTimeout, options.RecoveryTimeout = bench.DefaultReplyTimeout, progressTimeout
	var report *bench.Report
	go func() {
		var err error
		report, err = bench.Run(c.t.Context(), options)
		returned <- err
	}()
	select {
	case <-started:
	case err := <-returned:
		c.t.Fatalf("start the load: %v", err)
	}
	scenario()
	c.waitForCommits(c.sites...)
	close(finished)
	if err := <-returned; err != nil {
		c.t.Fatalf("run the load: %v", err)
	}
	if checks := report.Checks; checks.Verdict != history.VerdictPassed {
		c.t.Errorf("the verdict is %v; violations: %q; inconclusive: %q", checks.Verdict, checks.Violations, checks.Inconclusive)
	}
	c.t.Logf("checked %d operations; errors: %+v", report.Checks.Registers.OperationCount+
		report.Checks.Counters.OperationCount+report.Checks.Stock.OperationCount, report.Overall.Errors)
	c.checkWrites(c.sites...)
	c.checkDigests(c.sites...)
	return report
}
