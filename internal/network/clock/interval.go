package clock

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// agreementWidth is the width up to which an interval always counts as closed.
	agreementWidth = 500 * time.Millisecond
	// maxRoundTrip is the longest supported round trip between sites.
	maxRoundTrip = 600 * time.Millisecond
	// disagreementTimeout is how long a wider interval is withheld, so that the samples of further sites can close it.
	// These constants affect only how late a key expires.
	disagreementTimeout = time.Second
	// wallStepTolerance is the largest change of the wall clock against the monotonic one that is not taken for a suspend.
	wallStepTolerance = 20 * time.Millisecond
)

// intervalClock bounds the true time by the sites' wall clocks. docs/safety.md has its rules, T1 to T3, T8 and T9.
type intervalClock struct {
	siteCount  int
	ownSamples wallHistory
	// resetTime is when the samples were last discarded.
	resetTime time.Duration
	// startBound is a time that had passed when the process started, or zero. Once the wall clocks agree, holdover replaces it.
	startBound time.Duration
	// holdover is as of updateTime.
	holdover holdover
	// ownHoldover is like holdover, but takes nothing from a peer, whose freeze would lower this node's upper end.
	ownHoldover holdover

	// current is as of updateTime. Its low end is valid if hasEarliest, and its high end if hasLatest.
	current                bounds
	updateTime             reading
	hasEarliest, hasLatest bool
	// After confirmedTime, a majority of the wall clocks were read, and had not passed current (rule T9).
	confirmedTime time.Duration
	// isAgreed is set while a majority of the wall clocks agree.
	isAgreed bool
	// withheldSince is the last time at which hasLatest was set, or no majority had samples.
	withheldSince time.Duration
	// sampleWidth is that of the widest newest sample, which is about the longest round trip.
	sampleWidth time.Duration
}

// getClosedWidth returns the width up to which the interval counts as closed. Right clocks alone give it that of a sample.
func (c *intervalClock) getClosedWidth() time.Duration {
	return max(agreementWidth, min(c.sampleWidth, maxRoundTrip)*5/4)
}

// hasStepped reports whether the wall clock has stepped since the last update, or the monotonic clock has stood still.
func (c *intervalClock) hasStepped(now reading) bool {
	return len(c.ownSamples) > 0 && (now.getWallOffset()-c.updateTime.getWallOffset()).Abs() > wallStepTolerance
}

func (c *intervalClock) getBounds(now time.Duration) bounds {
	return c.current.widenBy((now - c.updateTime.monotonic) / driftDivisor)
}

// getSuspendedDuration returns the suspend that the system reports since the last update.
func (c *intervalClock) getSuspendedDuration(now reading) time.Duration {
	return now.suspendedTime - c.updateTime.suspendedTime
}

// readHoldover returns offsets from now.wall. Until the next update, a forward step counts as a suspend.
func (c *intervalClock) readHoldover(now reading) holdover {
	suspended := max(now.getWallOffset()-c.updateTime.getWallOffset(), c.getSuspendedDuration(now))
	result := c.holdover.advanceBy(now.monotonic-c.updateTime.monotonic, suspended)
	result.bounds = result.bounds.shiftBy(-now.getWallOffset())
	return result
}

func (c *intervalClock) readInterval(now reading) order.Interval {
	interval := order.Interval{WallTime: now.wall.Add(c.readHoldover(now).getCorrection(0)), SampleAge: now.monotonic - c.confirmedTime}
	current := c.getBounds(now.monotonic).shiftBy(now.monotonic)
	if c.hasEarliest {
		interval.Earliest = order.Timestamp(current.low)
	}
	if c.hasLatest && !c.hasStepped(now) {
		interval.Latest = order.Timestamp(current.high)
	}
	return interval
}

// updateInterval samples the own wall clock, and combines it with sites, which has one history of each other site.
func (c *intervalClock) updateInterval(now reading, compensation time.Duration, sites []wallHistory) {
	offset := now.getWallOffset()
	for _, h := range [...]*holdover{&c.holdover, &c.ownHoldover} {
		*h = h.advanceBy(now.monotonic-c.updateTime.monotonic, c.getSuspendedDuration(now))
	}
	c.ownSamples.addSample(wallSample{
		echoedTime: now.monotonic, notBefore: now.monotonic, receiveTime: now.monotonic, sourceOffset: offset,
		bounds: bounds{offset, offset}, measuredHigh: offset, correction: c.holdover.getCorrection(offset),
		compensation: compensation, boundLead: c.getBoundLead(now), hasHoldover: c.holdover.isKnown,
	})
	sites = append(sites, c.ownSamples)
	c.sampleWidth = 0
	for _, history := range sites {
		c.sampleWidth = max(c.sampleWidth, history.getNewest().bounds.getWidth())
	}
	previous, closedWidth := c.getBounds(now.monotonic), c.getClosedWidth()
	next, corrected, hasMajority := c.combineSites(sites, now.monotonic)
	isStepBack := (next.getWidth() <= closedWidth || !c.holdover.isKnown) && c.isStepBack(next)
	if hasMajority {
		high := c.boundRefutedClocks(sites, now.monotonic)
		next.high, corrected.high = max(next.high, high), max(corrected.high, high)
	}
	c.isAgreed = hasMajority && next.getWidth() <= closedWidth
	switch {
	case !hasMajority:
		next, c.hasLatest = previous, false
	case isStepBack && now.monotonic-c.withheldSince < disagreementTimeout:
		// Most clocks were set back during a reboot. Each of their nodes now continues from its startBound (rule S3).
		if !c.holdover.isKnown {
			c.holdover = holdover{bounds{c.startBound, c.startBound}, true}
		}
		c.hasLatest, c.isAgreed = false, false
	case c.isAgreed:
		c.holdover.mergeAgreement(next)
		c.ownHoldover.mergeAgreement(next)
		next, c.hasLatest, c.startBound = next.narrowTo(corrected), true, 0
	default:
		// A compensated clock would take the holdover of any peer next, which could move the median.
		c.holdover.isKnown = c.holdover.isKnown && (compensation != 0 || c.holdover.bounds.getGapTo(next) == 0)
		next = next.narrowTo(corrected)
		next = next.narrowTo(bounds{previous.low, next.high})
		// After a reset, further sites are awaited, because startBound and the holdovers may be from a wrong majority.
		isClosed := next.getWidth() <= closedWidth && now.monotonic-c.resetTime >= disagreementTimeout
		c.hasLatest = isClosed || c.hasLatest && next.high-previous.high <= closedWidth || now.monotonic-c.withheldSince >= disagreementTimeout
	}
	if c.hasLatest || !hasMajority {
		c.withheldSince = now.monotonic
	}
	if c.hasLatest && next.getWidth() <= closedWidth {
		next = c.narrowToHoldover(next.narrowTo(bounds{previous.low, next.high}), sites, now.monotonic)
	}
	c.current, c.updateTime, c.hasEarliest = next, now, c.hasEarliest || c.hasLatest
	c.confirmedTime = c.findConfirmedTime(sites, next.high, now.monotonic)
}

// narrowToHoldover keeps slow samples from raising the high end of closed (rule T2). A freeze leaves the holdover too
// low, so it applies only while the newest samples confirm the result.
func (c *intervalClock) narrowToHoldover(closed bounds, sites []wallHistory, now time.Duration) bounds {
	narrowed := closed.narrowTo(bounds{closed.low, c.ownHoldover.bounds.high})
	if !c.ownHoldover.isKnown || c.findConfirmedTime(sites, narrowed.high, now) == 0 {
		return closed
	}
	return narrowed
}

// isStepBack reports whether agreed is over MaxFollowedStep before a time that has certainly passed.
func (c *intervalClock) isStepBack(agreed bounds) bool {
	if c.holdover.isKnown {
		return agreed.high+MaxFollowedStep < c.holdover.bounds.low
	}
	return c.startBound != 0 && agreed.high+MaxFollowedStep < c.startBound
}

// findConfirmedTime returns zero unless the newest samples of a majority have not passed high.
func (c *intervalClock) findConfirmedTime(sites []wallHistory, high, now time.Duration) time.Duration {
	var instants [knowledge.MaxSites]time.Duration
	for index, history := range sites {
		if newest := history.getNewest(); newest.getBounds(now).low+newest.correction <= high {
			instants[index] = newest.echoedTime
		}
	}
	slices.Sort(instants[:])
	return instants[len(instants)-knowledge.GetMajority(c.siteCount)]
}

// boundOffsetAt returns an upper bound of the true time at instant, as an offset, from later samples only.
func (c *intervalClock) boundOffsetAt(instant time.Duration, otherSites []wallHistory) (high time.Duration, isConfirmed bool) {
	var highs []time.Duration
	for _, history := range append(otherSites, c.ownSamples) {
		var siteHighs []time.Duration
		for _, sample := range history {
			if sample.echoedTime > instant {
				siteHighs = append(siteHighs, sample.measuredHigh+sample.correction+(sample.notBefore-instant)/driftDivisor)
			}
		}
		if len(siteHighs) > 0 {
			highs = append(highs, slices.Min(siteHighs))
		}
	}
	majority := knowledge.GetMajority(c.siteCount)
	if len(highs) < majority || c.confirmedTime <= instant { // The first replies may include a clock that is far ahead.
		return 0, false
	}
	slices.Sort(highs)
	return highs[majority-1], true
}

// combineSites intersects the bounds of each instant that the samples of a majority cover, the latest instant first.
func (c *intervalClock) combineSites(sites []wallHistory, now time.Duration) (measured, corrected bounds, hasMajority bool) {
	instants := make([]time.Duration, 0, knowledge.MaxSites)
	for _, history := range sites {
		instants = append(instants, history.getNewest().notBefore)
	}
	slices.Sort(instants)
	majority := knowledge.GetMajority(c.siteCount)
	for _, instant := range slices.Backward(instants) {
		measuredSites, correctedSites := make([]bounds, 0, knowledge.MaxSites), make([]bounds, 0, knowledge.MaxSites)
		for _, history := range sites {
			measured, corrected, isCovered := history.getBoundsSince(instant, now)
			if isCovered {
				measuredSites, correctedSites = append(measuredSites, measured), append(correctedSites, corrected)
			}
		}
		switch {
		case len(measuredSites) < majority:
		case hasMajority:
			measured, corrected = measured.narrowTo(selectBounds(measuredSites, majority)), corrected.narrowTo(selectBounds(correctedSites, majority))
		default:
			measured, corrected, hasMajority = selectBounds(measuredSites, majority), selectBounds(correctedSites, majority), true
		}
	}
	return measured, corrected, hasMajority
}

// selectBounds returns the highest time that a majority of the clocks have reached, and the lowest that a majority
// have not passed. Each majority has a right clock (rule T1).
func selectBounds(sites []bounds, majority int) bounds {
	lows, highs := make([]time.Duration, 0, knowledge.MaxSites), make([]time.Duration, 0, knowledge.MaxSites)
	for _, site := range sites {
		lows, highs = append(lows, site.low), append(highs, site.high)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	return bounds{lows[len(lows)-majority], highs[majority-1]}
}
