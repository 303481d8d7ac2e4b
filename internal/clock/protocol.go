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
	monotonicOffset time.Duration
	wallOffset      time.Duration
	// protocolOffset is valid if isSynchronized.
	protocolOffset time.Duration
	isSynchronized bool
	record         clockRecord
}

// protocolClock is the monotonic clock plus an offset. From slewStart, the offset moves from
// baseOffset by at most correction, at the rate 1/slewDivisor. It stays constant without further
// adjustments, so a paused or isolated node does not overshoot.
type protocolClock struct {
	siteCount      int
	isSynchronized bool
	// record is the stored one until isSynchronized. From then on getRecord supplies its time.
	record clockRecord
	// onStart, if not nil, is called when isSynchronized becomes true.
	onStart func()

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

func (c *protocolClock) getRecord(monotonic time.Duration) clockRecord {
	record := c.record
	if c.isSynchronized {
		record.time = c.readTime(monotonic)
	}
	return record
}

func (c *protocolClock) startClock(monotonic, offset time.Duration, record clockRecord) {
	c.isSynchronized, c.record = true, record
	c.startSlew(monotonic, offset, offset, wallSlewDivisor)
	if c.onStart != nil {
		c.onStart()
	}
}

func (c *protocolClock) startSlew(monotonic, offset, targetOffset, divisor time.Duration) {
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
	// floor is the offset of a clock that resumed from the newest record when that record's node
	// restarted. It is the same at every node, whenever that node starts its own clock.
	newestRecord, floor, runningRecord := c.record, time.Duration(c.record.time), clockRecord{}
	for _, site := range otherSites {
		wallOffsets = append(wallOffsets, site.wallOffset)
		if compareRecords(site.record, newestRecord) > 0 {
			newestRecord, floor = site.record, time.Duration(site.record.time)+site.monotonicOffset
		}
		if site.isSynchronized {
			protocolOffsets = append(protocolOffsets, site.protocolOffset)
			runningRecord.generation = max(runningRecord.generation, site.record.generation)
			runningRecord.maxLag = max(runningRecord.maxLag, site.record.maxLag)
		}
	}
	slices.Sort(wallOffsets)
	wallOffset, isWallReliable := c.selectWallOffset(wallOffsets)
	switch {
	case c.isSynchronized:
		offset := c.getOffset(now.monotonic)
		if isWallReliable {
			// maxLag never rises here, so a restart of all sites follows a step of most wall clocks.
			c.record.maxLag = min(c.record.maxLag, max(wallOffset-offset, 0))
		} else {
			wallOffset = offset
		}
		c.slewOffset(now.monotonic, offset, wallOffset, append(protocolOffsets, offset))
	case len(protocolOffsets) > 0:
		c.startClock(now.monotonic, computeMedian(protocolOffsets), runningRecord)
	case isWallReliable:
		c.resumeClock(now.monotonic, newestRecord, floor, wallOffset, wallOffset)
	// Without a record no write has committed, so the clock waits for wall clocks that are reliable.
	case newestRecord.generation > 0 && now.monotonic-c.minorityTime >= disagreementTimeout:
		earliest, latest := c.boundWallOffset(wallOffsets, floor)
		c.resumeClock(now.monotonic, newestRecord, floor, earliest, latest)
	}
}

// resumeClock starts a new generation, given that the true time is between the offsets earliest and
// latest. It keeps the previous lag, because a clock that advanced by more than the duration of the
// outage would expire keys and tokens early.
func (c *protocolClock) resumeClock(monotonic time.Duration, previous clockRecord, floor, earliest, latest time.Duration) {
	offset := max(earliest-previous.maxLag, min(floor, earliest))
	c.startClock(monotonic, offset, clockRecord{generation: previous.generation + 1, maxLag: max(latest-offset, 0)})
}

// selectWallOffset returns a value that no minority of wrong clocks can have produced, if there is
// one: the median of a majority of all sites that agree, or else that of all sites. offsets is sorted.
func (c *protocolClock) selectWallOffset(offsets []time.Duration) (offset time.Duration, isReliable bool) {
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
	return computeMedian(offsets), len(offsets) == c.siteCount
}

// boundWallOffset returns bounds of the true time, if at most a minority of all sites have wrong wall
// clocks. offsets is sorted and covers a majority. Each offset below floor is known to be wrong, which
// leaves one fewer that may be ahead.
func (c *protocolClock) boundWallOffset(offsets []time.Duration, floor time.Duration) (earliest, latest time.Duration) {
	maxWrongCount := c.siteCount - knowledge.GetMajority(c.siteCount)
	behindCount, _ := slices.BinarySearch(offsets, floor-wallTolerance)
	if behindCount > maxWrongCount {
		behindCount = 0 // The record itself is ahead of the true time.
	}
	return offsets[len(offsets)-1-(maxWrongCount-behindCount)], offsets[maxWrongCount]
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
