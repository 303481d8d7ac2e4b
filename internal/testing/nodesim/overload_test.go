//go:build linux

package nodesim

import (
	"context"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/nodesim/simnet"
)

const surgeStart, surgeEnd = time.Second, 6 * time.Second

// runSurge multiplies the load by factor, on a cluster whose capacity limitCapacity has lowered.
func runSurge(t *testing.T, seed uint64, factor float64, limitCapacity func(*Cluster)) {
	load := addSurge(newBookingLoad(t, 10*time.Second), factor, surgeStart, surgeEnd)
	result := runScenario(t, Scenario{Seed: seed, Workload: load, InjectFaults: func(_ context.Context, c *Cluster) error {
		limitCapacity(c)
		return nil
	}})
	result.requireOnlyOverloadErrors()
	result.requireWriteRate(int64(load.WritesPerSecond), surgeStart, surgeEnd)
	result.requireServiceFrom(surgeEnd + resumptionLimit)
	result.requireTimelyRefunds(surgeEnd + resumptionLimit)
}

func TestSaturatedProcessorsGiveOnlyOverloaded(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runSurge(t, seed, 30, func(c *Cluster) { c.applyAt(0, func(m *Machine) { m.SetSlowdown(6) }) })
	})
}

func TestSaturatedLinksGiveOnlyOverloaded(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		runSurge(t, seed, 20, func(c *Cluster) {
			c.ChangeLinks(func(_, _ int) bool { return true }, func(link *simnet.Condition) { link.BytesPerSecond = 125_000 })
		})
	})
}

// The surge is about three times the capacity. Its first seconds, in which the initial windows drain, are the warm-up.
func TestSustainedOverloadKeepsGoodputAndLatency(t *testing.T) {
	const warmup, duration = 4 * time.Second, 6 * time.Second
	forEachSeed(t, func(t *testing.T, seed uint64) {
		load := addSurge(newBookingLoad(t, duration), 30, surgeStart, duration)
		result := runScenario(t, Scenario{Seed: seed, Workload: load, Warmup: warmup, InjectFaults: func(_ context.Context, c *Cluster) error {
			c.applyAt(0, func(m *Machine) { m.SetSlowdown(6) })
			return nil
		}})
		result.requireOnlyOverloadErrors()
		result.requireWriteRate(1750, warmup, duration) // Saturated processors answer 3,150, at a p99 of 5 floors.
		result.requireLatency("all_writes", 2, 3.5)
	})
}
