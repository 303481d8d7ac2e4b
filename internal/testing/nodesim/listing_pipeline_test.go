//go:build linux

package nodesim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestListingsBetweenWritesAreAnsweredWithin4Seconds(t *testing.T) {
	const pairCount, roundTrip, maxDuration = 25, 124 * time.Millisecond, 4 * time.Second
	forEachSeed(t, func(t *testing.T, seed uint64) {
		var duration time.Duration
		load := keepFirstSites(newBookingLoad(t, 3*time.Second), 3)
		load.Topology.RoundTrips = [][]time.Duration{{0, roundTrip, roundTrip}, {roundTrip, 0, roundTrip}, {roundTrip, roundTrip, 0}}
		runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
			client, start := c.newSiteClient(0), time.Now()
			pipeline := client.Pipeline()
			for index := range pairCount {
				pipeline.Do(ctx, "SET", fmt.Sprint("listed:", index), 1)
				pipeline.Do(ctx, "SCAN", 0)
			}
			_, err := pipeline.Exec(ctx)
			duration = time.Since(start)
			return errors.Join(err, client.Close())
		}})
		knownissue.ExpectFailure(t, func() error {
			if duration > maxDuration {
				return fmt.Errorf("%d pairs of SET and SCAN took %v, expected at most %v", pairCount, duration, maxDuration)
			}
			return nil
		})
	})
}
