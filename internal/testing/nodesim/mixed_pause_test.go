//go:build linux

package nodesim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/mixedload"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkAfterPartitionPauses runs the mixed load while all replicas of a partition pause repeatedly.
func checkAfterPartitionPauses(t *testing.T, delayDivisor int, check func(*testing.T, *mixedRun, *mixedload.History)) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		r := startMixedRun(t, seed, func(*rand.Rand) mixedPlan {
			return mixedPlan{
				SiteCount: 3, NodesPerSite: 2, Scheme: "leader", MaxClockError: time.Millisecond, DelayDivisor: delayDivisor, FaultKinds: []faultKind{faultPartitionPause},
			}
		})
		history, err := r.recordHistory()
		testutil.RequireNoError(t, err)
		check(t, r, history)
	})
}

// The pauses make the sites switch epochs at different times, and give pieces timestamps that are seconds ahead.
func TestUnknownWritePrecedesLaterCommandsAfterPauses(t *testing.T) {
	checkAfterPartitionPauses(t, 4, func(t *testing.T, _ *mixedRun, history *mixedload.History) {
		testutil.RequireNoError(t, history.CheckOrder(mixedload.OrderRules{HasUnknownOrder: true}))
	})
}

func TestServiceResumesAfterPausesOfAWholePartition(t *testing.T) {
	checkAfterPartitionPauses(t, 1, func(t *testing.T, r *mixedRun, history *mixedload.History) {
		testutil.RequireNoError(t, history.CheckService(r.serviceStart, r.load.GetTime()))
	})
}

func TestServiceResumesAfterPausesAndSlowProcessors(t *testing.T) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		r := startMixedRun(t, seed, func(*rand.Rand) mixedPlan {
			return mixedPlan{SiteCount: 3, NodesPerSite: 2, Scheme: "auto", DelayDivisor: 1, FaultKinds: []faultKind{faultSlowProcessor, faultPartitionPause}}
		})
		history, err := r.recordHistory()
		testutil.RequireNoError(t, err)
		knownissue.ExpectIntermittentFailure(t, func() error { return history.CheckService(r.serviceStart, r.load.GetTime()) })
	})
}

func TestServiceResumesAfterPausesWithADistantSite(t *testing.T) {
	const seedOffset = 55 // Seed 56 has long pipelines on four hot slots, and round trips of over 300 ms.
	forEachSeed(t, func(t *testing.T, seed uint64) {
		r := startMixedRun(t, seed+seedOffset, drawTimeoutPlan)
		history, err := r.recordHistory()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, history.CheckOrder(mixedload.OrderRules{HasUnknownOrder: true}))
		knownissue.ExpectIntermittentFailure(t, func() error { return history.CheckService(r.serviceStart, r.load.GetTime()) })
	})
}
