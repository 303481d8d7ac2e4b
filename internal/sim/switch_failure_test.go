package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/synthesis"
)

// The failover's epoch follows the planned one, which cannot commit without the failed sites.
func TestPlannedEpochOfFailedVotersIsSealedEarly(t *testing.T) {
	t.Parallel()
	const latencyLimit = 900 * time.Millisecond
	leaderless := startRing(t, synthesis.Leaderless).nodes[0].replica.GetStatus().Configuration.Plan
	for _, crashDelay := range []time.Duration{150, 250, 350, 450, 550} {
		s, failed := script{startRing(t, synthesis.AdvanceClose), t}, knowledge.NewSiteSet(0, 1, 2)
		coordinator := s.nodes[0].replica
		if err := coordinator.RequestSwitch(coordinator.GetStatus().Configuration.Epoch, leaderless); err != nil {
			t.Fatal(err)
		}
		operations := s.runLoad(s.GetSites()&^failed, crashDelay*time.Millisecond)
		for site := range failed.All() {
			s.nodes[site].Crash(false)
		}
		operations = append(operations, s.runLoad(s.GetSites()&^failed, 2*time.Second)...)
		s.requireExecuted(operations...)
		slowest := slices.MaxFunc(operations, func(a, b *Operation) int { return int(a.Latency - b.Latency) })
		if slowest.Latency > latencyLimit {
			t.Errorf("%v takes %v; expected at most %v", slowest, slowest.Latency, latencyLimit)
		}
	}
}
