package sim

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/consensus/synthesis"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Sites 0 and 1 are a majority, so a client's read there needs no recent close of site 2.
func TestFirstReadAfterIdleTimeDoesNotWaitForFarSite(t *testing.T) {
	testutil.SkipIfShort(t)
	const nearRoundTrip, farRoundTrip = 10 * time.Millisecond, 600 * time.Millisecond
	roundTrips := [][]time.Duration{{0, nearRoundTrip, farRoundTrip}, {nearRoundTrip, 0, farRoundTrip}, {farRoundTrip, farRoundTrip, 0}}
	for _, preset := range synthesis.Names {
		t.Run(preset, func(t *testing.T) {
			s := script{startPreset(t, preset, roundTrips, 0), t}
			for range 8 {
				waitForQuiescence(t, s.Cluster)
				read := s.requireOutcome(s.nodes[0].Submit(Command{Keys: []Key{0}, IsRead: true, Timeout: 3 * time.Second}), replica.OutcomeExecuted)
				if limit := nearRoundTrip + flushTolerance; read.Latency > limit {
					t.Errorf("%v takes %v; expected at most %v", read, read.Latency, limit)
				}
			}
		})
	}
}
