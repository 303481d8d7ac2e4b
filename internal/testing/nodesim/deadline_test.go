//go:build linux

package nodesim

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

// Each site confirms its holds one round trip to its farthest peer after their deadlines.
func TestHoldIsNotConfirmedOneRoundTripAfterItsDeadline(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		const holdDuration, holdCount = 500 * time.Millisecond, 4
		load := newBookingLoad(t, 4*time.Second)
		confirmLateHolds := func(ctx context.Context, c *Cluster, site int) error {
			m, lateness := c.Sites[site][0], slices.Max(load.Topology.RoundTrips[site])
			client := redis.NewClient(&redis.Options{Addr: m.ClientAddress, Dialer: c.clients.DialContext, Protocol: 2, MaxRetries: -1})
			defer func() { _ = client.Close() }()
			for range holdCount {
				deadline := time.Now().Add(holdDuration)
				if err := client.Set(ctx, m.Name, "held", holdDuration).Err(); err != nil {
					return err
				}
				time.Sleep(time.Until(deadline) + lateness)
				if err := client.Do(ctx, "SET", m.Name, "sold", "IFEQ", "held").Err(); !errors.Is(err, redis.Nil) {
					t.Errorf("at %s, a confirmation %v after the deadline returned the error %v; expected a null reply", m.Name, lateness, err)
				}
			}
			return nil
		}
		runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(ctx context.Context, c *Cluster) error {
			var group errgroup.Group
			for site := range c.Sites {
				group.Go(func() error { return confirmLateHolds(ctx, c, site) })
			}
			return group.Wait()
		}}).requireNoErrors()
	})
}
