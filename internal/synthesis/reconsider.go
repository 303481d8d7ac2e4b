package synthesis

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/scheme"
)

const (
	// autoSwitchGain and pinnedSwitchGain are the shares of the cost that a switch must save.
	autoSwitchGain   = 0.02
	pinnedSwitchGain = 0.05
	// minSwitchGain is the least saving for a switch. It is above what an error of 2 ms in each
	// measured round trip can cause.
	minSwitchGain = 2 * time.Millisecond
)

// Reconsider decides whether a partition under policy, one of Names, should replace its current
// scheme. reason explains either outcome to an operator. Without a switch, next is *current.
func Reconsider(policy string, current *scheme.Scheme, input Input) (next scheme.Scheme, reason string, shouldSwitch bool) {
	if err := errors.Join(ValidateName(policy), input.Validate()); err != nil {
		return *current, fmt.Sprintf("kept %s: %v", current.Name, err), false
	}
	m := newModel(input)
	if cause := m.findMismatch(current); cause != "" {
		next = m.buildScheme(policy)
		return next, fmt.Sprintf("chose %s: %s", next.Name, cause), true
	}
	if policy == Auto {
		return m.reconsiderAuto(current)
	}
	return m.reconsiderPinned(policy, current)
}

// findMismatch describes why current must be replaced whatever its cost, or returns "".
func (m *model) findMismatch(current *scheme.Scheme) string {
	if current.Live != m.live || len(current.Roles) != m.siteCount {
		return fmt.Sprintf("the set of live sites changed (%d live, previously %d)", m.live.Count(), current.Live.Count())
	}
	// Too little slack excludes proposals that are merely late. Too much prolongs a silent site's stall.
	if slack := m.getCloseSlack(); slack > current.CloseSlack+baseCloseSlack/2 || 2*slack < current.CloseSlack {
		return fmt.Sprintf("jitter of %s needs a close slack of %s instead of %s",
			formatDuration(m.maxJitter), formatDuration(slack), formatDuration(current.CloseSlack))
	}
	return ""
}

func (m *model) reconsiderAuto(current *scheme.Scheme) (next scheme.Scheme, reason string, shouldSwitch bool) {
	currentCost := m.predictLatency(current).Cost
	// This is the common case, and it needs no search.
	if floorCost := m.getFloorCost(false); !isClearGain(currentCost, floorCost, autoSwitchGain) {
		return *current, fmt.Sprintf("kept %s: predicted cost %s, against a floor of %s",
			current.Name, formatDuration(currentCost), formatDuration(floorCost)), false
	}
	next = m.buildScheme(Auto)
	metric := fmt.Sprintf("cost at %.1f%% conflicts", 100*m.conflictRate)
	return selectScheme(candidate{*current, currentCost}, candidate{next, m.predictLatency(&next).Cost}, autoSwitchGain, metric)
}

func (m *model) reconsiderPinned(policy string, current *scheme.Scheme) (next scheme.Scheme, reason string, shouldSwitch bool) {
	next = m.buildScheme(policy)
	// A fallback keeps the name of the scheme that it was derived from, but not its structure.
	if current.Name != policy || current.EarlyVotes != next.EarlyVotes || getOrigins(current).Count() != getOrigins(&next).Count() {
		return next, fmt.Sprintf("chose %s: the scheme is pinned", policy), true
	}
	// A preset is compared by the latency that its construction minimizes.
	measureScheme := func(s *scheme.Scheme) candidate {
		prediction := m.predictLatency(s)
		if policy == AdvanceClose {
			return candidate{*s, (prediction.Mean + prediction.ContendedMean) / 2}
		}
		return candidate{*s, prediction.Mean}
	}
	return selectScheme(measureScheme(current), measureScheme(&next), pinnedSwitchGain, "mean")
}

// selectScheme returns the result of Reconsider for two candidates whose costs are of the named metric.
func selectScheme(current, best candidate, minGain float64, metric string) (next scheme.Scheme, reason string, shouldSwitch bool) {
	if isClearGain(current.cost, best.cost, minGain) {
		return best.scheme, fmt.Sprintf("chose %s: predicted %s is %s, against %s for the previous %s",
			best.scheme.Name, metric, formatDuration(best.cost), formatDuration(current.cost), current.scheme.Name), true
	}
	return current.scheme, fmt.Sprintf("kept %s: predicted %s is %s, against %s for a new %s",
		current.scheme.Name, metric, formatDuration(current.cost), formatDuration(best.cost), best.scheme.Name), false
}

func isClearGain(currentCost, nextCost time.Duration, minGain float64) bool {
	return currentCost-nextCost > max(minSwitchGain, time.Duration(minGain*float64(nextCost)))
}

func formatDuration(duration time.Duration) string {
	return fmt.Sprintf("%.1f ms", convertToMilliseconds(duration))
}

// IsCloseTo reports whether i differs so little from other, an input for the same sites, that a decision
// of Reconsider to keep a scheme for one also holds for the other, to within its hysteresis.
func (i *Input) IsCloseTo(other *Input) bool {
	const roundTripTolerance, jitterTolerance, shareTolerance = 2 * time.Millisecond, 8 * time.Millisecond, 0.03
	areMatricesClose := func(a, b [][]time.Duration, tolerance time.Duration) bool {
		return slices.EqualFunc(a, b, func(a, b []time.Duration) bool {
			return slices.EqualFunc(a, b, func(a, b time.Duration) bool { return (a - b).Abs() <= tolerance })
		})
	}
	var total, otherTotal float64
	for site := range min(len(i.Weights), len(other.Weights)) {
		total, otherTotal = total+i.Weights[site], otherTotal+other.Weights[site]
	}
	// Early votes stop reducing latency at a conflict rate well below shareTolerance, so that tolerance is relative.
	conflictTolerance := 0.002 + 0.25*other.ConflictRate
	return i.Live == other.Live && math.Abs(i.ConflictRate-other.ConflictRate) <= conflictTolerance &&
		areMatricesClose(i.RoundTrips, other.RoundTrips, roundTripTolerance) &&
		areMatricesClose(i.Jitter, other.Jitter, jitterTolerance) &&
		slices.EqualFunc(i.Weights, other.Weights, func(a, b float64) bool {
			return math.Abs(a*otherTotal-b*total) <= shareTolerance*total*otherTotal
		})
}
