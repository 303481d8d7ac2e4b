package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestEpochOfRestartedVoterIsSealedEarly(t *testing.T) {
	testutil.SkipIfShort(t)
	// The second restart blocks the epoch that admitted the first, and the site is then connected and not failed.
	t.Parallel()
	const latencyLimit = 1050 * time.Millisecond
	s := script{startRing(t, synthesis.FixedQuorum), t}
	var operations []*Operation
	for _, uptime := range []time.Duration{200 * time.Millisecond, time.Second} {
		s.nodes[faultySite].Crash(false)
		s.nodes[faultySite].Start()
		operations = append(operations, s.runLoad(s.GetSites().Without(faultySite), uptime)...)
	}
	s.requireExecuted(operations...)
	for _, operation := range operations {
		if operation.Latency > latencyLimit {
			t.Fatalf("%v takes %v; expected at most %v", operation, operation.Latency, latencyLimit)
		}
	}
}

// The other voters could commit in that epoch, so only its stall shows that it needs a seal.
func TestStalledEpochOfRestartedVotersIsSealedEarly(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const latencyLimit = 480 * time.Millisecond
	for _, firstUptime := range []time.Duration{400 * time.Millisecond, 550 * time.Millisecond} {
		s, restarted := script{startRing(t, synthesis.AdvanceClose), t}, knowledge.NewSiteSet(4, 5, 6)
		var operations []*Operation
		for _, uptime := range []time.Duration{firstUptime, time.Second} {
			for site := range restarted.All() {
				s.nodes[site].Crash(false)
				s.nodes[site].Start()
			}
			operations = append(operations, s.runLoad(s.GetSites()&^restarted, uptime)...)
		}
		if _, highest := getLatencies(t, s.Cluster, operations); highest > latencyLimit {
			t.Errorf("the slowest operation takes %v; expected at most %v", highest, latencyLimit)
		}
	}
}
