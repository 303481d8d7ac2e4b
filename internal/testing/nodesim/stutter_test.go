//go:build linux

package nodesim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/workload"
)

func TestStutterAtSingaporeKeepsBookingsElsewhereNearFloor(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		load := newBookingLoad(t, 14*time.Second)
		load.Faults = []workload.Fault{{Kind: "stutter", Targets: []string{"singapore"}, PauseSeconds: 0.2, PeriodSeconds: 1}}
		result := runScenario(t, Scenario{Seed: seed, Workload: load, Warmup: 10 * time.Second})
		result.requireNoErrors()
		for _, category := range []string{"all_writes", "show_reads", "order_reads"} {
			latency := result.Surviving.Latency[category]
			t.Logf("%s elsewhere: %.3f / %.2f floors", category, latency.Floors.Mean, latency.Floors.P99)
			if latency.Count == 0 || latency.Floors.Mean > 1.08 || latency.Floors.P99 > 1.40 {
				t.Errorf("%s at the other sites are %+v; expected at most 1.08 / 1.40 floors", category, latency)
			}
		}
	})
}
