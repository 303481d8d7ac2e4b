package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

func TestRuleG4AttemptSharesAKeyWithTheGuardsAroundIt(t *testing.T) {
	const counter, seat = 1, 2
	write := &request{Request: Request{Keys: []order.KeyHash{seat}}}
	hold := &request{Request: Request{Keys: []order.KeyHash{counter, seat}, Guard: &order.Guard{Keys: []order.KeyHash{counter}}}}
	for description, pair := range map[string][2]*request{"a guard behind a write": {write, hold}, "a write behind a guard": {hold, write}} {
		earlier, later := pair[0], pair[1]
		earlier.predecessors, later.predecessors = nil, []*request{earlier}
		earlier.attempt = &proposal{keys: earlier.listAttemptKeys()}
		if keys := later.listAttemptKeys(); !slices.Equal(keys, []order.KeyHash{counter, seat}) || len(earlier.attempt.keys) != 1 {
			t.Errorf("%s has the keys %v after %v, expected both keys after one", description, keys, earlier.attempt.keys)
		}
	}
}

func TestOnlyASeriesOfFailuresGetsGuards(t *testing.T) {
	var r Replica
	requireGuard := func(now time.Duration, expected bool) {
		t.Helper()
		if actual := r.requests.guards.recordFailure(1, now); actual != expected {
			t.Errorf("recordFailure returns %t at %v, expected %t", actual, now, expected)
		}
	}
	requireGuard(0, false)
	requireGuard(minGuardedSeries, true)
	now := minGuardedSeries + maxGuardedGap
	requireGuard(now, false)
	requireGuard(now+minGuardedSeries, true)
	r.now.Monotonic = now + minGuardedSeries
	r.rejectGuard(&request{Request: Request{Guard: &order.Guard{FailedKey: 1}}})
	for now = r.now.Monotonic; now < r.now.Monotonic+guardPause; now += maxGuardedGap / 2 {
		requireGuard(now, false)
	}
	requireGuard(now, true)
}
