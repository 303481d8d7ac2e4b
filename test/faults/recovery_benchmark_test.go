package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// peakOffset is when the on-sale's hot keys have reached their full rate.
const peakOffset = 8 * time.Second

// startOnSaleCluster starts one node at each site of the on-sale, for that workload at a twentieth of its rates.
// Each benchmark injects its fault once, so run it with -benchtime 1x and repeat it with -count.
func startOnSaleCluster(b *testing.B) *testCluster {
	load := loadWorkload(b, "onsale")
	if err := load.Scale(0.05); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(0, "ns/op")
	return startWorkloadCluster(b, load, localcluster.Options{})
}

func reportDuration(b *testing.B, duration time.Duration, name string) {
	b.ReportMetric(float64(duration.Milliseconds()), name+"-ms")
}

// reportSlowestWrite reports the slowest write outside targets among those due from firstSecond on, and their failures.
func reportSlowestWrite(b *testing.B, report *bench.Report, firstSecond, secondCount int, targets ...string) {
	var slowest float64
	var failureCount int64
	for index, site := range report.Sites {
		if slices.Contains(targets, site.Name) {
			continue
		}
		counts := site.Errors
		failureCount += counts.NoQuorum + counts.Overloaded + counts.Unknown + counts.Disconnected + counts.TimedOut + counts.NotSent
		for _, entry := range report.Timeline[firstSecond:][:secondCount] {
			slowest = max(slowest, entry.SlowestWriteMilliseconds[index])
		}
	}
	b.ReportMetric(slowest, "slowest-surviving-write-ms")
	b.ReportMetric(float64(failureCount), "surviving-failures")
}

func BenchmarkSiteCrash(b *testing.B) {
	for _, targets := range [][]string{{"tokyo"}, {"ireland"}, {"tokyo", "milan"}, {"tokyo", "milan", "oregon"}} {
		b.Run(fmt.Sprint(targets), func(b *testing.B) {
			c := startOnSaleCluster(b)
			report := c.runBenchmark(bench.Options{}, peakOffset, peakOffset+5*time.Second, func() {
				c.ApplyFault("kill", targets...)
				time.Sleep(5 * time.Second)
				c.ApplyFault("start", targets...)
			})
			reportSlowestWrite(b, report, int(peakOffset.Seconds())-1, 5, targets...)
		})
	}
}

func BenchmarkTwoSitesWiped(b *testing.B) {
	c, targets := startOnSaleCluster(b), []string{"tokyo", "milan"}
	report := c.runBenchmark(bench.Options{}, peakOffset, peakOffset+10*time.Second, func() {
		c.ApplyFault("wipe", targets...)
		start := time.Now()
		c.ApplyFault("start", targets...)
		c.waitUntilReady(targets...)
		reportDuration(b, time.Since(start), "ready")
	})
	reportSlowestWrite(b, report, int(peakOffset.Seconds())-1, 10, targets...)
}

// measureFirstCommit sends a write to target every 20 ms, and returns when the first is acknowledged.
func (c *testCluster) measureFirstCommit(target string) time.Time {
	client, acknowledged := c.connectClient(target), make(chan time.Time, 1)
	var writers sync.WaitGroup
	defer writers.Wait()
	for deadline := time.Now().Add(progressTimeout); len(acknowledged) == 0; time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			c.t.Errorf("%s acknowledged no write within %v", target, progressTimeout)
			return deadline
		}
		writers.Go(func() {
			if c.writeKeys(client, 1)[outcomeAcknowledged] > 0 {
				select {
				case acknowledged <- time.Now():
				default:
				}
			}
		})
	}
	return <-acknowledged
}

func BenchmarkReturnOfMajority(b *testing.B) {
	for _, actions := range [][2]string{{"kill", "start"}, {"pause", "resume"}} {
		b.Run(actions[0], func(b *testing.B) {
			c := startOnSaleCluster(b)
			c.runBenchmark(bench.Options{}, peakOffset, peakOffset+13*time.Second, func() {
				c.ApplyFault(actions[0], c.sites[:4]...)
				c.checkRefusals(c.sites[4:]...)
				start := time.Now()
				c.ApplyFault(actions[1], c.sites[3])
				reportDuration(b, time.Since(start), actions[1])
				var probes sync.WaitGroup
				delays := make([]time.Duration, 4)
				for index, site := range c.sites[3:] {
					probes.Go(func() { delays[index] = c.measureFirstCommit(site).Sub(start) })
				}
				probes.Wait()
				reportDuration(b, slices.Min(delays), "first-site-commits")
				reportDuration(b, slices.Max(delays), "all-sites-commit")
				c.ApplyFault(actions[1], c.sites[:3]...)
			})
		})
	}
}

// waitForSeal returns once every site but target has finished all epochs in which target was live.
// Nodes publish their status every 100 ms, so it returns up to that much later.
func (c *testCluster) waitForSeal(target string) error {
	var group errgroup.Group
	for _, site := range c.getOtherSites(target) {
		group.Go(func() error {
			var successorEpoch float64
			return pollUntil(c.t.Context(), func(ctx context.Context) error {
				if successorEpoch == 0 {
					status, err := c.getAdmin(site).GetStatus(ctx)
					if err != nil || slices.Contains(status.Partitions[0].LiveSites, target) {
						return errors.Join(err, fmt.Errorf("%s has no epoch without %s", site, target))
					}
					successorEpoch = float64(status.Partitions[0].Epoch)
				}
				if metrics, err := c.getAdmin(site).GetMetrics(ctx); metrics["onetrip_epoch"] < successorEpoch {
					return errors.Join(err, fmt.Errorf("%s has not reached epoch %v", site, successorEpoch))
				}
				return nil
			})
		})
	}
	return group.Wait()
}

func BenchmarkOriginCrashWithProposalsInFlight(b *testing.B) {
	c := startOnSaleCluster(b)
	c.runBenchmark(bench.Options{}, peakOffset, peakOffset+4*time.Second, func() {
		// The count of proposals is up to 100 ms old and that of answers is current, so this is an underestimate.
		countUnansweredProposals := func() float64 {
			metrics, err := c.getAdmin("tokyo").GetMetrics(b.Context())
			testutil.RequireNoError(c.t, err)
			return metrics["onetrip_proposals_total"] - metrics["onetrip_writes_total"]
		}
		var baseline, inFlightCount float64
		for range 10 {
			baseline = max(baseline, countUnansweredProposals())
			time.Sleep(pollInterval)
		}
		killTime, unansweredCount := c.killWithWritesInFlight("tokyo", 40_000, func() {
			c.waitUntil("10,000 proposals in flight", func(context.Context) error {
				if inFlightCount = countUnansweredProposals() - baseline; inFlightCount < 10_000 {
					return fmt.Errorf("%v are in flight", inFlightCount)
				}
				return nil
			})
		})
		b.ReportMetric(inFlightCount, "proposals-in-flight")
		testutil.RequireNoError(c.t, c.waitForSeal("tokyo"))
		reportDuration(b, time.Since(killTime), "seal")
		b.ReportMetric(float64(unansweredCount), "unanswered-writes")
		var committedCount float64
		for _, value := range c.readKeys("oregon", c.writes.listKeys()...) {
			if value != nil {
				committedCount++
			}
		}
		b.ReportMetric(committedCount, "committed-writes")
		c.checkDigests(c.getOtherSites("tokyo")...)
		c.ApplyFault("start", "tokyo")
	})
}

func BenchmarkWipedNodeWithMillionKeys(b *testing.B) {
	c := startOnSaleCluster(b)
	c.workload.KeyCount = 1_000_000
	report := c.runBenchmark(bench.Options{ShouldPreload: true}, peakOffset, peakOffset+20*time.Second, func() {
		keyCount, err := c.connectClient("tokyo").DBSize(b.Context()).Result()
		testutil.RequireNoError(c.t, err)
		b.ReportMetric(float64(keyCount), "keys")
		c.ApplyFault("wipe", "tokyo")
		start := time.Now()
		c.ApplyFault("start", "tokyo")
		c.waitUntilReady("tokyo")
		reportDuration(b, time.Since(start), "ready")
	})
	reportSlowestWrite(b, report, int(peakOffset.Seconds())+2, 18, "tokyo")
}
