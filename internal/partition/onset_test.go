package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/router"
)

func TestSuddenOverloadAdmitsNoWriteThatTimesOut(t *testing.T) {
	m := clusterModel{offeredRate: 32_000, capacity: 500}
	m.runModel()
	if highest := slices.Max(m.latencies[0]); highest > router.RequestTimeout {
		t.Errorf("an admitted write takes %v, and so gets -UNKNOWN; expected at most %v", highest, router.RequestTimeout)
	}
}

// The peer's delay is the one that it computes from steps of 100 ms, and not a multiple of the limiter's own target.
func TestOnePeerWithLongStepsLowersTheLimit(t *testing.T) {
	const stepDuration = 100 * time.Millisecond
	var own, peer admissionDriver
	for own.now < 20*time.Second {
		peer.runSteps(stepDuration, stepDuration, 0)
		own.peerDelays[0] = peer.getStepDelay()
		own.runSteps(peer.now-own.now, 0, 0)
	}
	if own.getLimit() != minLimit {
		t.Errorf("the limit is %d; expected %d", own.getLimit(), minLimit)
	}
}
