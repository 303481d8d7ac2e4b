package synthesis

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/scheme"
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
	if cause := m.findMismatch(policy, current); cause != "" {
		next = m.buildScheme(policy)
		return next, fmt.Sprintf("chose %s: %s", next.Name, cause), true
	}
	if m.maxClockError != 0 {
		return m.reconsiderLeased(policy, current)
	}
	if policy == Auto {
		return m.reconsiderAuto(current)
	}
	return m.reconsiderPinned(policy, current)
}

// findMismatch describes why current must be replaced whatever its cost, or returns "".
func (m *model) findMismatch(policy string, current *scheme.Scheme) string {
	if current.Live != m.live || len(current.Roles) != m.siteCount {
		return fmt.Sprintf("the set of live sites changed (%d live, previously %d)", m.live.Count(), current.Live.Count())
	}
	if current.Leases.MaxClockError != m.maxClockError {
		return fmt.Sprintf("the clock error bound for local reads is %v, previously %v", m.maxClockError, current.Leases.MaxClockError)
	}
	if policy == Auto && current.AllowsNonRobustExclusion() {
		return fmt.Sprintf("%s can need a further site after a power loss", current.Name)
	}
	return ""
}

func (m *model) reconsiderAuto(current *scheme.Scheme) (next scheme.Scheme, reason string, shouldSwitch bool) {
	previous := candidate{*current, m.predictLatency(current).Cost}
	// This is the common case, and it needs no search.
	if floorCost := m.getFloorCost(false); current.Name == AdvanceClose && !m.isClearGain(previous.cost, floorCost, autoSwitchGain) {
		return *current, fmt.Sprintf("kept %s: predicted cost %s, against a floor of %s",
			current.Name, formatDuration(previous.cost), formatDuration(floorCost)), false
	}
	next = m.buildScheme(Auto)
	best := candidate{next, m.predictLatency(&next).Cost}
	// A delegate that has outlasted its cause costs too little for a clear gain, but one site bears all of that.
	isSimpler := next.Name == AdvanceClose && current.Name != AdvanceClose && previous.isImprovedBy(best.cost)
	metric := fmt.Sprintf("cost at %.1f%% conflicts", 100*m.conflictRate)
	if m.longestStall >= minSwitchGain {
		metric += " and stalls of " + formatDuration(m.longestStall)
	}
	return selectScheme(previous, best, isSimpler || m.isClearGain(previous.cost, best.cost, autoSwitchGain), metric)
}

const reasonPinned = "chose %s: the scheme is pinned"

// hasSameStructure is false for a fallback, which keeps the name of the scheme that it was derived from.
func hasSameStructure(current, built *scheme.Scheme) bool {
	return current.Name == built.Name && current.EarlyVotes == built.EarlyVotes && getOrigins(current).Count() == getOrigins(built).Count()
}

func (m *model) reconsiderPinned(policy string, current *scheme.Scheme) (next scheme.Scheme, reason string, shouldSwitch bool) {
	next = m.buildScheme(policy)
	if !hasSameStructure(current, &next) {
		return next, fmt.Sprintf(reasonPinned, policy), true
	}
	// A preset is compared by the latency that its construction minimizes.
	measureScheme := func(s *scheme.Scheme) candidate {
		prediction := m.predictLatency(s)
		if policy == AdvanceClose {
			return candidate{*s, (prediction.Mean + prediction.ContendedMean) / 2}
		}
		return candidate{*s, prediction.Mean}
	}
	previous, best := measureScheme(current), measureScheme(&next)
	return selectScheme(previous, best, m.isClearGain(previous.cost, best.cost, pinnedSwitchGain), "mean")
}

// selectScheme returns the result of Reconsider for two candidates whose costs are of the named metric.
func selectScheme(current, best candidate, isBetter bool, metric string) (next scheme.Scheme, reason string, shouldSwitch bool) {
	if isBetter {
		return best.scheme, fmt.Sprintf("chose %s: predicted %s is %s, against %s for the previous %s",
			best.scheme.Name, metric, formatDuration(best.cost), formatDuration(current.cost), current.scheme.Name), true
	}
	return current.scheme, fmt.Sprintf("kept %s: predicted %s is %s, against %s for a new %s",
		current.scheme.Name, metric, formatDuration(current.cost), formatDuration(best.cost), best.scheme.Name), false
}

func (m *model) isClearGain(currentCost, nextCost time.Duration, minGain float64) bool {
	return currentCost-nextCost > max(minSwitchGain, m.minSwitchGain, time.Duration(minGain*float64(nextCost)))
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
		i.MaxClockError == other.MaxClockError && i.MinSwitchGain == other.MinSwitchGain && math.Abs(i.ReadShare-other.ReadShare) <= shareTolerance &&
		areMatricesClose(i.RoundTrips, other.RoundTrips, roundTripTolerance) &&
		areMatricesClose(i.Jitter, other.Jitter, jitterTolerance) &&
		slices.EqualFunc(i.Stalls[:], other.Stalls[:], func(a, b time.Duration) bool { return (a - b).Abs() <= jitterTolerance+b/8 }) &&
		slices.EqualFunc(i.Weights, other.Weights, func(a, b float64) bool {
			return math.Abs(a*otherTotal-b*total) <= shareTolerance*total*otherTotal
		})
}
