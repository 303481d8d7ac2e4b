package clock

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

const (
	// wallTolerance is the largest spread of wall clocks that agree.
	wallTolerance = 100 * time.Millisecond
	// disagreementTimeout is how long a starting clock waits for further sites while a majority is
	// reachable but its wall clocks disagree.
	disagreementTimeout = 1500 * time.Millisecond

	// Within siteTolerance of the sites' median protocol clock, the clock follows the median wall
	// clock, by at most 1/wallSlewDivisor of the elapsed time. Further off, it approaches the median
	// protocol clock by 1/siteSlewDivisor.
	siteTolerance   = time.Millisecond
	wallSlewDivisor = 2000
	siteSlewDivisor = 20
	// stepThreshold is the lag behind a majority of protocol clocks at which the clock steps forward.
	stepThreshold = 250 * time.Millisecond
)

// siteClocks holds another site's clocks as offsets from this node's monotonic clock.
type siteClocks struct {
	wallOffset time.Duration
	// protocolOffset is valid if isSynchronized.
	protocolOffset time.Duration
	isSynchronized bool
}

// protocolClock is the monotonic clock plus an offset. From slewStart, the offset moves from
// baseOffset by at most correction, at the rate 1/slewDivisor. It stays constant without further
// adjustments, so a paused or isolated node does not overshoot.
type protocolClock struct {
	siteCount      int
	isSynchronized bool

	baseOffset  time.Duration
	correction  time.Duration
	slewStart   time.Duration
	slewDivisor time.Duration

	// minorityTime is the last time at which less than a majority of the sites was reachable.
	minorityTime time.Duration
}

func (c *protocolClock) readTime(monotonic time.Duration) order.Timestamp {
	return order.Timestamp(monotonic + c.getOffset(monotonic))
}

func (c *protocolClock) getOffset(monotonic time.Duration) time.Duration {
	limit := (monotonic - c.slewStart) / c.slewDivisor
	return c.baseOffset + min(max(c.correction, -limit), limit)
}

func (c *protocolClock) startSlew(monotonic, offset, targetOffset, divisor time.Duration) {
	c.isSynchronized = true
	c.slewStart, c.baseOffset, c.correction, c.slewDivisor = monotonic, offset, targetOffset-offset, divisor
}

// adjustOffset starts or slews the clock. Without a majority of the sites it changes nothing.
func (c *protocolClock) adjustOffset(now reading, otherSites []siteClocks) {
	if 1+len(otherSites) < knowledge.GetMajority(c.siteCount) {
		c.minorityTime = now.monotonic
		return
	}
	wallOffsets := []time.Duration{time.Duration(now.wall) - now.monotonic}
	var protocolOffsets []time.Duration
	for _, site := range otherSites {
		wallOffsets = append(wallOffsets, site.wallOffset)
		if site.isSynchronized {
			protocolOffsets = append(protocolOffsets, site.protocolOffset)
		}
	}
	wallOffset, isWallReliable := c.selectWallOffset(wallOffsets)
	switch {
	case c.isSynchronized:
		offset := c.getOffset(now.monotonic)
		if !isWallReliable {
			wallOffset = offset
		}
		c.slewOffset(now.monotonic, offset, wallOffset, append(protocolOffsets, offset))
	case len(protocolOffsets) > 0:
		offset := computeMedian(protocolOffsets)
		c.startSlew(now.monotonic, offset, offset, wallSlewDivisor)
	case isWallReliable || now.monotonic-c.minorityTime >= disagreementTimeout:
		c.startSlew(now.monotonic, wallOffset, wallOffset, wallSlewDivisor)
	}
}

// selectWallOffset returns the median of the largest group of agreeing wall clocks; of equal groups
// the earliest, since a late clock expires nothing early. The result is reliable, which means that
// no minority of wrong clocks can have produced it, if the group is a majority of all sites. When
// every site is reachable, the median of all is reliable in any case.
func (c *protocolClock) selectWallOffset(offsets []time.Duration) (offset time.Duration, isReliable bool) {
	slices.Sort(offsets)
	var largestGroup []time.Duration
	for first := range offsets {
		end, _ := slices.BinarySearch(offsets, offsets[first]+wallTolerance)
		if end-first > len(largestGroup) {
			largestGroup = offsets[first:end]
		}
	}
	if len(largestGroup) >= knowledge.GetMajority(c.siteCount) {
		return computeMedian(largestGroup), true
	}
	if len(offsets) == c.siteCount || len(largestGroup) <= 1 {
		return computeMedian(offsets), len(offsets) == c.siteCount
	}
	return computeMedian(largestGroup), false
}

func (c *protocolClock) slewOffset(monotonic, offset, wallOffset time.Duration, protocolOffsets []time.Duration) {
	majority := knowledge.GetMajority(c.siteCount)
	if len(protocolOffsets) < majority {
		return
	}
	median := computeMedian(protocolOffsets)
	switch reachedByMajority := protocolOffsets[len(protocolOffsets)-majority]; {
	case reachedByMajority-offset > stepThreshold:
		c.startSlew(monotonic, reachedByMajority, median, siteSlewDivisor)
	case (median - offset).Abs() > siteTolerance:
		c.startSlew(monotonic, offset, median, siteSlewDivisor)
	default:
		c.startSlew(monotonic, offset, min(max(wallOffset, median-siteTolerance), median+siteTolerance), wallSlewDivisor)
	}
}
