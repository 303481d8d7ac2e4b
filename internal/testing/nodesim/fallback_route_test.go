//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newSiteClient returns a client of the first node of site, which repeats no command.
func (c *Cluster) newSiteClient(site int) *redis.Client {
	return redis.NewClient(c.newSiteOptions(site))
}

func (c *Cluster) newSiteOptions(site int) *redis.Options {
	return &redis.Options{Addr: c.Sites[site][0].ClientAddress, Dialer: c.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: time.Minute}
}

type fallbackRouteBurst struct{ bytesPerSecond, connectionCount, pipelineLength, valueBytes int }

// The link needs several leases for the half of the pipeline that takes the fallback route.
func TestPipelineOnASlowFallbackRouteGivesNoUnknownOutcome(t *testing.T) {
	burst := fallbackRouteBurst{bytesPerSecond: 2_000_000, connectionCount: 1, pipelineLength: 1000, valueBytes: 10_000}
	forEachSeed(t, func(t *testing.T, seed uint64) { testutil.RequireNoError(t, checkFallbackRouteBurst(t, seed, burst)) })
}

func TestManyConnectionsOnASlowFallbackRouteGetNoUnknownOutcome(t *testing.T) {
	burst := fallbackRouteBurst{bytesPerSecond: 1_000_000, connectionCount: 400, pipelineLength: 1, valueBytes: 10_000}
	forEachSeed(t, func(t *testing.T, seed uint64) { testutil.RequireNoError(t, checkFallbackRouteBurst(t, seed, burst)) })
}

func TestLightConnectionsOnASlowFallbackRouteGetNoUnknownOutcome(t *testing.T) {
	burst := fallbackRouteBurst{bytesPerSecond: 500_000, connectionCount: 2500, pipelineLength: 1, valueBytes: 900}
	forEachSeed(t, func(t *testing.T, seed uint64) { testutil.RequireNoError(t, checkFallbackRouteBurst(t, seed, burst)) })
}

// checkFallbackRouteBurst returns an error if any client gets -UNKNOWN or -NOQUORUM, or less than a second of the link's rate succeeds.
func checkFallbackRouteBurst(t *testing.T, seed uint64, burst fallbackRouteBurst) (burstError error) {
	t.Helper()
	var successCount atomic.Int64
	load := keepFirstSites(newBookingLoad(t, 7*time.Second), 3)
	result := runScenario(t, Scenario{Seed: seed, Workload: load, NodesPerSite: 2, ProbeSite: 1, InjectFaults: func(ctx context.Context, c *Cluster) error {
		c.enableSlowStart(burst.bytesPerSecond)
		c.Sites[0][1].Stop()
		c.SleepUntil(4 * time.Second)
		var group errgroup.Group
		for connectionIndex := range burst.connectionCount {
			group.Go(func() error {
				client := c.newSiteClient(0)
				defer func() { _ = client.Close() }()
				pipeline := client.Pipeline()
				for index := range burst.pipelineLength {
					pipeline.Set(ctx, fmt.Sprint("bulk:", connectionIndex*burst.pipelineLength+index), strings.Repeat("v", burst.valueBytes), 0)
				}
				writes, _ := pipeline.Exec(ctx) // Each write has its own error.
				for _, write := range writes {
					if err := write.Err(); err == nil {
						successCount.Add(1)
					} else if !redis.HasErrorPrefix(err, "OVERLOADED") {
						return err
					}
				}
				return nil
			})
		}
		burstError = group.Wait()
		return nil
	}})
	if burstError != nil {
		return burstError
	}
	if expected := burst.bytesPerSecond / burst.valueBytes; int(successCount.Load()) < expected {
		return fmt.Errorf("%d writes succeeded; expected at least %d", successCount.Load(), expected)
	}
	if counts := result.Overall.Errors; counts.Unknown > 0 || counts.NoQuorum > 0 {
		return fmt.Errorf("the errors of the other clients are %+v; expected no -UNKNOWN or -NOQUORUM", counts)
	}
	return nil
}
