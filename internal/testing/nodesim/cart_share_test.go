//go:build linux

package nodesim

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var cartLoadFactor = flag.Float64("cart-load-factor", 1, "factor for the booking load in the measurement of the cost of carts")

func TestCartsDoNotDelayOtherWrites(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		measureFloors := func(cartShare float64, category string) (mean, p99 float64) {
			load := newBookingLoad(t, 5*time.Second)
			load.Booking.CartShare = cartShare
			testutil.RequireNoError(t, load.Scale(*cartLoadFactor))
			latency := runScenario(t, Scenario{Seed: seed, Workload: load, NodesPerSite: *cartNodesPerSite}).Overall.Latency
			for _, name := range []string{category, "granted_holds", "granted_carts"} {
				t.Logf("cart share %v: %d %s take %.3f / %.3f floors", cartShare, latency[name].Count, name, latency[name].Floors.Mean, latency[name].Floors.P99)
			}
			if cartShare > 0 && latency["granted_carts"].Count == 0 {
				t.Error("no cart was granted")
			}
			return latency[category].Floors.Mean, latency[category].Floors.P99
		}
		baseMean, baseP99 := measureFloors(0, "all_writes")
		if mean, p99 := measureFloors(0.1, "writes_except_carts"); mean > baseMean+0.02 || p99 > baseP99+0.1 {
			t.Error("expected the other writes to lose at most 0.02 floors on average, and 0.1 at p99")
		}
	})
}

// The stalls stand for nine nodes that share three cores, so each exchange of inputs takes milliseconds.
func TestOverloadWithATenthOfCartsIsOnlyRefused(t *testing.T) {
	const duration, stolenFraction, meanStall = 3 * time.Second, 0.7, 30 * time.Millisecond
	forEachSeed(t, func(t *testing.T, seed uint64) {
		load := keepFirstSites(newBookingLoad(t, duration), 3)
		load.WritesPerSecond, load.Hot.KeyCount, load.Booking.CartShare = 20000, 30, 0.1
		result := runScenario(t, Scenario{Seed: seed, Workload: load, NodesPerSite: 3, InjectFaults: func(_ context.Context, c *Cluster) error {
			for index, m := range c.ListMachines() {
				go stallRandomly(m, rand.New(rand.NewPCG(seed, uint64(index))), stolenFraction, meanStall, duration+ReplyLimit)
			}
			return nil
		}})
		counts := result.Overall.Errors
		if counts.Overloaded == 0 {
			t.Fatalf("the errors are %+v, expected an overload", counts)
		}
		knownissue.ExpectIntermittentFailure(t, func() error {
			if counts != (bench.ErrorCounts{Overloaded: counts.Overloaded}) {
				return fmt.Errorf("the errors are %+v, expected only -OVERLOADED", counts)
			}
			return nil
		})
	})
}
