package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestSuddenOverloadAdmitsNoWriteThatTimesOut(t *testing.T) {
	m := clusterModel{offeredRate: 32_000, capacity: 500}
	m.runModel()
	if highest := slices.Max(m.latencies[0]); highest > operation.RequestTimeout {
		t.Errorf("an admitted write takes %v, and so gets -UNKNOWN; expected at most %v", highest, operation.RequestTimeout)
	}
}

// The replicas need longer than the timeout for the initialLimit of every site.
func TestSuddenOverloadOfSlowProcessorsAdmitsNoWriteThatTimesOut(t *testing.T) {
	m := clusterModel{offeredRate: 32_000, capacity: 200}
	m.runModel()
	knownissue.ExpectFailure(t, func() error {
		if highest := slices.Max(m.latencies[0]); highest > operation.RequestTimeout {
			return fmt.Errorf("an admitted write takes %v, and so gets -UNKNOWN; expected at most %v", highest, operation.RequestTimeout)
		}
		return nil
	})
}

func TestBulkLoadLeavesTheSlowestReplicaAShare(t *testing.T) {
	testutil.RequireNoError(t, checkShareOfSlowSite(0))
}

func TestBulkLoadLeavesTwoSlowReplicasAShare(t *testing.T) {
	knownissue.ExpectFailure(t, func() error { return checkShareOfSlowSite(1) })
}

func checkShareOfSlowSite(lastSlowSite int) error {
	m := clusterModel{offeredRate: 2400, capacity: 1200, spareCapacity: 1, lastSlowSite: lastSlowSite}
	m.runModel()
	if gap := m.sites[0].longestStartGap; gap > maxAdmissionWait {
		return fmt.Errorf("the slowest site starts no operation for %v; expected at most %v", gap, maxAdmissionWait)
	}
	return nil
}

func TestOverloadOfAllSitesCausesNoFallbackRoute(t *testing.T) {
	for _, capacity := range []int{200, 500, 1200} {
		m := clusterModel{offeredRate: 2400, capacity: capacity, meanStall: 12 * time.Millisecond}
		m.runModel()
		for index := range m.sites {
			if count := m.sites[index].forwardedCount; count > 0 {
				t.Errorf("with capacity %d, site %d forwards %d operations; expected none", capacity, index, count)
			}
		}
	}
}

func TestFallbackRouteLastsAsLongAsTheLag(t *testing.T) {
	var l limiter
	for index, phase := range []struct {
		windowCount          int
		stepDuration         time.Duration
		excessLag            time.Duration
		expectsFallbackRoute bool
	}{
		{1, 5 * time.Second, 5 * time.Second, false}, // a pause
		{1, limiterWindow, 0, false},
		{fallbackRouteWindowCount - 1, limiterWindow, time.Second, false},
		{1, limiterWindow, time.Second, true},
		{2 * fallbackRouteWindowCount, limiterWindow, maxExcessLag, true},
		{fallbackRouteWindowCount - 1, limiterWindow, 0, true},
		{1, limiterWindow, 0, false},
	} {
		for range phase.windowCount {
			l.recordStep(l.lastStepEnd, l.lastStepEnd+phase.stepDuration, true, 0)
			l.recordLag(phase.excessLag)
			l.updateFallbackRoute(0)
		}
		if l.needsFallbackRoute != phase.expectsFallbackRoute {
			t.Fatalf("after phase %d, %+v, needsDetour is %v", index, phase, l.needsFallbackRoute)
		}
	}
}

// The operations that slowStart withholds wait too.
func TestBurstOnAnIdlePartitionQueuesTheDocumentedCount(t *testing.T) {
	const expected = 22_528 // docs/overload.md
	var d admissionDriver
	d.runSteps(time.Millisecond, 0, baselineLimit+maxWaitingCount)
	if d.queue.waitingCount != expected {
		t.Errorf("%d operations wait; expected %d", d.queue.waitingCount, expected)
	}
	if d.runSteps(time.Millisecond, 0, 1); d.queue.waitingCount > expected {
		t.Errorf("%d operations wait after a further one; expected at most %d", d.queue.waitingCount, expected)
	}
}

func TestOnlyPromptExecutionsRaiseTheInitialLimit(t *testing.T) {
	for name, test := range map[string]struct {
		peerDelay time.Duration
		finish    func(*admission, int)
		expected  int
	}{
		"executed":       {0, (*admission).finishRequest, baselineLimit},
		"refused":        {0, (*admission).releaseCost, initialLimit},
		"saturated peer": {targetSlowestStepDelay, (*admission).finishRequest, initialLimit},
	} {
		d := admissionDriver{peerDelays: [2]time.Duration{test.peerDelay, 0}}
		d.runSteps(3*limiterWindow/2, 0, 0)
		d.runSteps(time.Millisecond, 0, initialLimit)
		if test.finish(&d.admission, initialLimit); d.getAvailableCost() != test.expected {
			t.Errorf("%s: the available cost is %d; expected %d", name, d.getAvailableCost(), test.expected)
		}
		if d.runSteps(time.Minute, 0, 0); d.getAvailableCost() != initialLimit {
			t.Errorf("%s: a minute later the available cost is %d; expected %d", name, d.getAvailableCost(), initialLimit)
		}
	}
}

func TestCapacityIsReservedOnlyWhileShedding(t *testing.T) {
	l := limiter{overloadEnd: time.Second, limitOffset: minLimit - baselineLimit}
	for _, step := range []struct {
		isShedding bool
		state      replica.ReturnState
		expected   int
	}{
		{false, replica.ReturnSaturated, minLimit},
		{true, replica.ReturnPending, minLimit},
		{true, replica.ReturnSaturated, minLimit / reserveDivisor},
		{true, replica.ReturnPending, minLimit / reserveDivisor},
		{true, replica.ReturnNone, minLimit},
	} {
		if l.reserveCapacity(step.isShedding, step.state); l.getAvailableCost() != step.expected {
			t.Errorf("after the step %+v the available cost is %d", step, l.getAvailableCost())
		}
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
