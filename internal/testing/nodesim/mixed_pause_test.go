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

// expectFailureAfterPartitionPauses runs the mixed load while all replicas of a partition pause repeatedly.
func expectFailureAfterPartitionPauses(t *testing.T, delayDivisor int, check func(*mixedRun, *mixedload.History) error) {
	forEachSeed(t, func(t *testing.T, seed uint64) {
		r := startMixedRun(t, seed, func(*rand.Rand) mixedPlan {
			return mixedPlan{
				SiteCount: 3, NodesPerSite: 2, Scheme: "leader", MaxClockError: time.Millisecond, DelayDivisor: delayDivisor, FaultKinds: []faultKind{faultPartitionPause},
			}
		})
		history, err := r.recordHistory()
		testutil.RequireNoError(t, err)
		knownissue.ExpectIntermittentFailure(t, func() error { return check(r, history) })
	})
}

// A read or transaction that began before the -UNKNOWN of a write can precede that write, and follow one of another partition that was sent after that reply.
// While two epochs issue, a later write of the same key can precede it too.
func TestUnknownWritePrecedesLaterCommandsAfterPauses(t *testing.T) {
	expectFailureAfterPartitionPauses(t, 4, func(_ *mixedRun, history *mixedload.History) error {
		return history.CheckOrder(mixedload.OrderRules{HasUnknownOrder: true})
	})
}

func TestServiceResumesAfterPausesOfAWholePartition(t *testing.T) {
	expectFailureAfterPartitionPauses(t, 1, func(r *mixedRun, history *mixedload.History) error {
		return history.CheckService(r.serviceStart, r.load.GetTime())
	})
}
