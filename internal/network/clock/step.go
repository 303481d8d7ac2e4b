package clock

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// The cluster time follows no step of the wall clocks. A node subtracts the accepted steps and its own compensation
// from each reading of the system's wall clock, and the rest of this package sees only the result.
// docs/safety.md has the rules, S1 to S7.

// MaxFollowedStep is the largest distance from the holdover at which a wall clock is not compensated. It includes a leap second.
const MaxFollowedStep = time.Second

// stepState relates the system's wall clocks to the cluster time.
type stepState struct {
	acceptance Acceptance
	// compensation is how far this node's wall clock is ahead of the cluster time plus acceptance.UnixOffset, or zero.
	compensation time.Duration
	// pendingStep is the same for the median of the sites. It is zero unless a majority have a compensation.
	pendingStep time.Duration
}

// convertReading converts a reading of the system's clocks to the cluster time.
func (s *stepState) convertReading(system reading) reading {
	system.wall = system.wall.Add(-s.acceptance.UnixOffset - s.compensation)
	return system
}

// compensateReading is convertReading after an update of the compensation (rule S1). It needs system.suspendedTime.
func (e *estimator) compensateReading(system reading) reading {
	c, now := &e.interval, e.convertReading(system)
	reference := c.holdover
	if !reference.isKnown {
		reference = holdover{c.current, c.hasEarliest}
	}
	if !reference.isKnown {
		return now
	}
	suspended := c.getSuspendedDuration(now)
	current := reference.advanceBy(now.monotonic-c.updateTime.monotonic, suspended)
	expectedOffset := c.updateTime.getWallOffset() + suspended
	isReset := c.holdover.isKnown && current.getCorrection(expectedOffset).Abs() > MaxFollowedStep
	if isReset {
		expectedOffset = current.bounds.low + min(current.bounds.getWidth()/2, agreementWidth)
	}
	step, systemError := now.getWallOffset()-expectedOffset, current.getCorrection(now.getWallOffset()+e.compensation).Abs()
	switch hasStepped := step.Abs() > wallStepTolerance; {
	case hasStepped && systemError > MaxFollowedStep:
		e.compensation += step
	// A holdover that has widened to include a pending step does not end it. Half the limit prevents oscillation.
	case hasStepped, e.pendingStep == 0 && systemError <= MaxFollowedStep/2:
		e.compensation = 0
	}
	if now = e.convertReading(system); isReset { // readHoldover would otherwise count the reset as a suspend.
		e.detectSuspend(now, false)
		e.updateInterval(now)
	}
	return now
}

// selectStartCompensation keeps or drops a stored compensation, since the wall clock may have returned during a reboot.
// It selects the earlier time, unless startBound refutes that (rule S3).
func (e *estimator) selectStartCompensation(system reading) {
	earlierOffset := e.convertReading(system).getWallOffset() + min(e.compensation, 0)
	if isCompensatedEarlier := e.compensation > 0; isCompensatedEarlier == e.interval.isRefuted(bounds{earlierOffset, earlierOffset}, system.monotonic) {
		e.compensation = 0
	}
}

// lowerContinuedClock closes the interval of nodes that have continued from different bounds, while a site is missing (rule S3).
func (e *estimator) lowerContinuedClock(sites []wallHistory) {
	c := &e.interval
	if e.pendingStep != 0 && c.startBound != 0 && c.hasLatest && c.holdover.bounds.low > c.current.low+MaxFollowedStep &&
		!slices.ContainsFunc(sites, func(h wallHistory) bool { return !h.getNewest().hasHoldover }) {
		c.holdover.bounds = bounds{c.current.low, c.current.low}
	}
}

// updatePendingStep compares the interval with the one that the clocks give without their compensations (rule S2).
// sites is as for updateInterval. It reports whether a majority of those clocks agree, and the compensated ones too.
func (e *estimator) updatePendingStep(now reading, sites []wallHistory) (isAgreed bool) {
	c := &e.interval
	sites = append(sites, c.ownSamples)
	compensatedCount := 0
	for _, history := range sites {
		if history.getNewest().compensation != 0 {
			compensatedCount++
		}
	}
	if e.pendingStep == 0 && compensatedCount == 0 {
		return c.isAgreed
	}
	for index, history := range sites {
		sites[index] = history.removeCompensations()
	}
	uncompensated, _, hasMajority := c.combineSites(sites, now.monotonic)
	isAgreed = c.isAgreed && uncompensated.getWidth() <= c.getClosedWidth()
	switch {
	case e.pendingStep == 0 && compensatedCount < knowledge.GetMajority(c.siteCount): // A freeze of this node can also separate the intervals.
	case hasMajority && c.hasLatest && uncompensated.getGapTo(c.current) != 0:
		e.pendingStep = e.estimateStep(now)
	case isAgreed:
		e.pendingStep = 0
	}
	return isAgreed
}

func (h wallHistory) removeCompensations() wallHistory {
	h = slices.Clone(h)
	for index := range h {
		h[index].bounds = h[index].bounds.shiftBy(h[index].compensation)
	}
	return h
}

// estimateStep returns the change of UnixOffset after which the median wall clock gives the same cluster time without compensation.
func (e *estimator) estimateStep(now reading) time.Duration {
	compensated, uncompensated := []time.Duration{now.getWallOffset()}, []time.Duration{now.getWallOffset() + e.compensation}
	for _, peer := range e.selectPeers(now) {
		if peer != nil && len(peer.wallSamples) > 0 {
			offset := peer.getSiteClocks().wallOffset
			compensated, uncompensated = append(compensated, offset), append(uncompensated, offset+peer.wallSamples.getNewest().compensation)
		}
	}
	return (computeMedian(uncompensated) - computeMedian(compensated)).Round(time.Millisecond)
}
