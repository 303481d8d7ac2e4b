package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/synthesis"
)

func TestEpochOfRestartedVoterIsSealedEarly(t *testing.T) {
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
