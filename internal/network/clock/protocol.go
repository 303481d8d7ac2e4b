package clock

import (
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	// Within siteTolerance of the sites' median protocol clock, the clock follows the median wall
	// clock, by at most 1/wallSlewDivisor of the elapsed time. Further off, it approaches the median
	// protocol clock by 1/siteSlewDivisor.
	siteTolerance   = time.Millisecond
	wallSlewDivisor = 2000
	siteSlewDivisor = 20
	// stepThreshold is how far another protocol clock must be ahead for this one to step forward.
	stepThreshold = 250 * time.Millisecond
	// wallTolerance is how far the median protocol clock may be from an agreeing majority of the wall clocks. Further
	// off, each clock approaches those by 1/siteSlewDivisor.
	wallTolerance = 4 * siteTolerance
)

// siteClocks holds estimates of another site's clocks, as offsets from this node's monotonic clock.
type siteClocks struct {
	wallOffset time.Duration
	// protocolOffset is valid if isSynchronized.
	protocolOffset time.Duration
	isSynchronized bool
	// excessDelay is the part of protocolOffset that assumes an equal split of an unsupported round trip.
	excessDelay time.Duration
}

// protocolClock timestamps proposals and closes. Nothing expires by it, so it only needs to agree with the others.
//
// It is the monotonic clock plus an offset. From slewStart, the offset moves from
// baseOffset by at most correction, at the rate 1/slewDivisor. It stays constant without further
// adjustments, so a paused or isolated node does not overshoot.
type protocolClock struct {
	siteCount      int
	isSynchronized bool
	// maxClockError, unless zero, is that of local reads. Those need the clock near the true time.
	maxClockError time.Duration

	baseOffset  time.Duration
	correction  time.Duration
	slewStart   time.Duration
	slewDivisor time.Duration
	// stepCount needs no lock.
	stepCount atomic.Uint64
}

// GetStepCount returns the number of steps of the protocol clock since its start. It includes each step that a result of Now had.
func (m *Monitor) GetStepCount() uint64 { return m.estimator.clock.stepCount.Load() }

// readTime returns zero until isSynchronized.
func (c *protocolClock) readTime(monotonic time.Duration) order.Timestamp {
	if !c.isSynchronized {
		return 0
	}
	return order.Timestamp(monotonic + c.getOffset(monotonic))
}

func (c *protocolClock) getOffset(monotonic time.Duration) time.Duration {
	limit := (monotonic - c.slewStart) / c.slewDivisor
	return c.baseOffset + min(max(c.correction, -limit), limit)
}

func (c *protocolClock) startSlew(monotonic, offset, targetOffset, divisor time.Duration) {
	c.slewStart, c.baseOffset, c.correction, c.slewDivisor = monotonic, offset, targetOffset-offset, divisor
}

func (c *protocolClock) setOffset(monotonic, offset time.Duration) {
	if c.isSynchronized {
		c.stepCount.Add(1)
	}
	c.isSynchronized = true
	c.startSlew(monotonic, offset, offset, wallSlewDivisor)
}

// adjustOffset starts or slews the clock. Without a majority of the sites it changes nothing.
func (c *protocolClock) adjustOffset(now reading, otherSites []siteClocks) {
	majority := knowledge.GetMajority(c.siteCount)
	if 1+len(otherSites) < majority {
		return
	}
	wallOffsets := []time.Duration{now.getWallOffset()}
	var protocolOffsets, startOffsets []time.Duration
	for _, site := range otherSites {
		wallOffsets = append(wallOffsets, site.wallOffset)
		if site.isSynchronized {
			protocolOffsets, startOffsets = append(protocolOffsets, site.protocolOffset), append(startOffsets, site.protocolOffset-site.excessDelay)
		}
	}
	switch {
	case !c.isSynchronized && len(protocolOffsets) > 0:
		c.setOffset(now.monotonic, computeMedian(startOffsets)) // A start that is too late would make every peer step.
	case !c.isSynchronized:
		c.setOffset(now.monotonic, computeMedian(wallOffsets))
	case 1+len(protocolOffsets) >= majority:
		offset := c.getOffset(now.monotonic)
		median, wallMedian := computeMedian(append(protocolOffsets, offset)), computeMedian(wallOffsets)
		switch {
		case (median-wallMedian).Abs() > wallTolerance && c.hasAgreeingMajority(wallOffsets):
			c.startSlew(now.monotonic, offset, wallMedian, siteSlewDivisor)
		case (median - offset).Abs() > siteTolerance:
			c.startSlew(now.monotonic, offset, median, siteSlewDivisor)
		default:
			c.startSlew(now.monotonic, offset, min(max(wallMedian, median-siteTolerance), median+siteTolerance), wallSlewDivisor)
		}
	}
}

// hasAgreeingMajority reports whether the wall clocks of a majority of all sites agree within maxClockError. Those include
// a right clock and the median of sortedOffsets.
func (c *protocolClock) hasAgreeingMajority(sortedOffsets []time.Duration) bool {
	majority := knowledge.GetMajority(c.siteCount)
	for first := 0; c.maxClockError != 0 && first+majority <= len(sortedOffsets); first++ {
		if sortedOffsets[first+majority-1]-sortedOffsets[first] <= 2*c.maxClockError+wallTolerance {
			return true
		}
	}
	return false
}

// stepToLowerEnd steps a clock forward that must be near the true time, if that has certainly passed it by stepThreshold.
func (c *protocolClock) stepToLowerEnd(monotonic time.Duration, lowerEnd order.Timestamp) {
	if c.maxClockError != 0 && c.isSynchronized && lowerEnd.Sub(c.readTime(monotonic)) > stepThreshold {
		c.setOffset(monotonic, time.Duration(lowerEnd)-monotonic)
	}
}

// stepToPeer steps forward to the clock of a peer whose probe has just arrived, and reports whether it did.
// The condition ignores the probe's delay, so an asymmetric link causes no step.
func (c *protocolClock) stepToPeer(monotonic time.Duration, peer *peerState) bool {
	peerTime := peer.lastProbe.protocolTime
	if !c.isSynchronized || peerTime.Sub(c.readTime(monotonic)) <= stepThreshold {
		return false
	}
	c.setOffset(monotonic, time.Duration(peerTime)+min(peer.delay.roundTrip/2, stepThreshold)-monotonic)
	return true
}
