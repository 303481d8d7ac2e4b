//go:build linux

package nodesim

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// The link needs several leases for the half of the pipeline that takes the detour.
func TestPipelineOnASlowDetourGivesNoUnknownOutcome(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const bytesPerSecond, valueBytes, writeCount = 2_000_000, 10_000, 1000
		load := keepFirstSites(newBookingLoad(t, 7*time.Second), 3)
		result := runScenario(t, Scenario{Seed: seed, Workload: load, NodesPerSite: 2, ProbeSite: 1, InjectFaults: func(ctx context.Context, c *Cluster) error {
			c.enableSlowStart(bytesPerSecond)
			c.Sites[0][1].Stop()
			c.SleepUntil(4 * time.Second)
			client := redis.NewClient(&redis.Options{Addr: c.Sites[0][0].ClientAddress, Dialer: c.clients.DialContext, Protocol: 2, MaxRetries: -1, ReadTimeout: time.Minute})
			defer func() { _ = client.Close() }()
			pipeline, successCount := client.Pipeline(), 0
			for index := range writeCount {
				pipeline.Set(ctx, fmt.Sprint("bulk:", index), strings.Repeat("v", valueBytes), 0)
			}
			writes, _ := pipeline.Exec(ctx) // Each write has its own error.
			for _, write := range writes {
				if err := write.Err(); err == nil {
					successCount++
				} else if !redis.HasErrorPrefix(err, "OVERLOADED") {
					return err
				}
			}
			if expected := bytesPerSecond / valueBytes; successCount < expected {
				t.Errorf("%d writes succeeded; expected at least %d", successCount, expected)
			}
			return nil
		}})
		if counts := result.Overall.Errors; counts.Unknown > 0 || counts.NoQuorum > 0 {
			t.Errorf("the errors of the other clients are %+v; expected no -UNKNOWN or -NOQUORUM", counts)
		}
	})
}
