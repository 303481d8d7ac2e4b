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
)

// The link needs several leases for the half of the pipeline that takes the detour.
func TestPipelineOnASlowDetourGivesNoUnknownOutcome(t *testing.T) {
	const bytesPerSecond, connectionCount, pipelineLength = 2_000_000, 1, 1000
	checkBurstOnSlowDetour(t, bytesPerSecond, connectionCount, pipelineLength)
}

// Each connection sends one write, and the link needs several leases for their sum.
func TestManyConnectionsOnASlowDetourGetNoUnknownOutcome(t *testing.T) {
	const bytesPerSecond, connectionCount, pipelineLength = 1_000_000, 400, 1
	checkBurstOnSlowDetour(t, bytesPerSecond, connectionCount, pipelineLength)
}

func checkBurstOnSlowDetour(t *testing.T, bytesPerSecond, connectionCount, pipelineLength int) {
	t.Helper()
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const valueBytes = 10_000
		load := keepFirstSites(newBookingLoad(t, 7*time.Second), 3)
		result := runScenario(t, Scenario{Seed: seed, Workload: load, NodesPerSite: 2, ProbeSite: 1, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.enableSlowStart(bytesPerSecond)
			c.Sites[0][1].Stop()
			c.SleepUntil(4 * time.Second)
			var group errgroup.Group
			var successCount atomic.Int64
			for connectionIndex := range connectionCount {
				group.Go(func() error {
					client := redis.NewClient(&redis.Options{Addr: c.Sites[0][0].ClientAddress, Dialer: c.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: time.Minute})
					defer func() { _ = client.Close() }()
					pipeline := client.Pipeline()
					for index := range pipelineLength {
						pipeline.Set(ctx, fmt.Sprint("bulk:", connectionIndex*pipelineLength+index), strings.Repeat("v", valueBytes), 0)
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
			if err := group.Wait(); err != nil {
				return err
			}
			if expected := bytesPerSecond / valueBytes; int(successCount.Load()) < expected {
				t.Errorf("%d writes succeeded; expected at least %d", successCount.Load(), expected)
			}
			return nil
		}})
		if counts := result.Overall.Errors; counts.Unknown > 0 || counts.NoQuorum > 0 {
			t.Errorf("the errors of the other clients are %+v; expected no -UNKNOWN or -NOQUORUM", counts)
		}
	})
}
