//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const bulkLoadDuration = 6 * time.Second

// sendBulkLoad repeats a pipeline at site for bulkLoadDuration, and returns any error but -OVERLOADED.
func (c *Cluster) sendBulkLoad(ctx context.Context, site int) error {
	client := c.newSiteClient(site)
	defer func() { _ = client.Close() }()
	for time.Since(c.loadStart) < bulkLoadDuration {
		pipeline := client.Pipeline()
		for index := range 1000 {
			pipeline.Set(ctx, fmt.Sprint("bulk:", site, ":", index), "v", 0)
		}
		writes, _ := pipeline.Exec(ctx) // Each write has its own error.
		for _, write := range writes {
			if err := write.Err(); err != nil && !redis.HasErrorPrefix(err, "OVERLOADED") {
				return fmt.Errorf("a bulk write at site %d: %w", site, err)
			}
		}
	}
	return nil
}

// checkSlowSitesDuringBulkLoad sends a bulk load to each of the first two sites.
func checkSlowSitesDuringBulkLoad(t *testing.T, seed uint64, siteCount int, slowSites ...int) (violations error) {
	load := keepFirstSites(newBookingLoad(t, bulkLoadDuration), siteCount)
	result := runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
		c.ChangeLinks(func(from, to int) bool { return from != to }, func(link *simnet.Condition) { link.Delay = 20 * time.Millisecond })
		c.applyAt(0, func(m *Machine) { m.SetSlowdown(6) }, slowSites...)
		var group errgroup.Group
		for site := range 2 {
			group.Go(func() error { return c.sendBulkLoad(ctx, site) })
		}
		c.applyAt(bulkLoadDuration, func(m *Machine) { m.SetSlowdown(1) }, slowSites...)
		return group.Wait()
	}})
	if counts := result.Overall.Errors; counts != (bench.ErrorCounts{Overloaded: counts.Overloaded}) {
		violations = fmt.Errorf("the errors are %+v; expected only -OVERLOADED", counts)
	}
	// The slow sites have at least a third of the commands. The first seconds have the onset, in which they can be refused.
	for _, entry := range result.Timeline[4:] {
		if maxRefusalCount := (entry.WriteCount + entry.ReadCount) / 10; entry.FailureCount > entry.RefusalCount || entry.RefusalCount > maxRefusalCount {
			violations = errors.Join(violations, fmt.Errorf("second %d has %d failed commands, and %d of them are refusals; expected only refusals, and at most %d",
				entry.Second, entry.FailureCount, entry.RefusalCount, maxRefusalCount))
		}
	}
	return errors.Join(violations, result.checkServiceFrom(3*time.Second))
}

// Three sites have no spare voter.
func TestSlowestSiteCommitsDuringABulkLoadElsewhere(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		testutil.RequireNoError(t, checkSlowSitesDuringBulkLoad(t, seed, 3, 2))
	})
}

func TestTwoSlowSitesCommitDuringABulkLoadElsewhere(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		violations := checkSlowSitesDuringBulkLoad(t, seed, 5, 3, 4)
		knownissue.ExpectIntermittentFailure(t, func() error { return violations })
	})
}

// The simulated costs of both commands are equal, but only that of EXPIRE is measured. Its credits take two round trips to grow.
func TestPipelineOfMeasuredCommandsIsNearlyAsFastAsAPlainOne(t *testing.T) {
	const commandCount, maxRatio = 40_000, 1.4
	forEachSeed(t, func(t *testing.T, seed uint64) {
		var durations [2]time.Duration
		load := keepFirstSites(newBookingLoad(t, 6*time.Second), 3)
		const floor = 124 * time.Millisecond // the mean of ring7
		load.Topology.RoundTrips = [][]time.Duration{{0, floor, floor}, {floor, 0, floor}, {floor, floor, 0}}
		runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
			for site, name := range []string{"SET", "EXPIRE"} {
				client, start := c.newSiteClient(site), time.Now()
				pipeline := client.Pipeline()
				for index := range commandCount {
					pipeline.Do(ctx, name, fmt.Sprint("bulk:", index), 1000)
				}
				_, err := pipeline.Exec(ctx)
				if durations[site] = time.Since(start); errors.Join(err, client.Close()) != nil {
					return fmt.Errorf("the pipeline of %s: %w", name, err)
				}
			}
			return nil
		}})
		if t.Logf("SET takes %v, and EXPIRE %v", durations[0], durations[1]); float64(durations[1]) > maxRatio*float64(durations[0]) {
			t.Errorf("expected a ratio of at most %v", maxRatio)
		}
	})
}
