//go:build linux

package nodesim

import (
	"flag"
	"testing"
	"time"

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
