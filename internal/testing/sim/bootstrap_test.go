package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The wiped bootstrap member's messages reach the peers at each instant around their replies to its successor.
func TestDelayedBootstrapOfWipedBootstrapMemberSplitsNoCluster(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	plan, repeatedCount := buildMajorityPlan(3), 0
	roundTrips := buildRoundTrips(3, func(int, int) time.Duration { return 2 * linkDelay })
	for stall := 2 * linkDelay; stall < 20*linkDelay; stall += linkDelay / 4 {
		s := script{NewCluster(Options{RoundTrips: roundTrips, Limits: replica.NewLimits(10 * time.Millisecond), KeyCount: 1}), t}
		s.Heal(s.GetSites())
		s.runFor(time.Second)
		s.StallLink(0, 1, stall)
		s.StallLink(0, 2, stall)
		if !s.attemptBootstrap(plan) {
			t.Fatal("the first founding was refused")
		}
		s.runFor(2 * linkDelay)
		s.nodes[0].DamageDisk(Wipe)
		s.nodes[0].Start()
		for end := s.now + time.Second; s.now < end; s.runFor(time.Millisecond) {
			if s.attemptBootstrap(plan) {
				repeatedCount++
			}
		}
		s.requireConvergence()
	}
	if repeatedCount == 0 {
		t.Error("the successor never founded a cluster")
	}
}
