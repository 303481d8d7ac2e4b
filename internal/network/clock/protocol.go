package clock

import (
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
)

// siteClocks holds estimates of another site's clocks, as offsets from this node's monotonic clock.
type siteClocks struct {
	wallOffset time.Duration
	// protocolOffset is valid if isSynchronized.
	protocolOffset time.Duration
	isSynchronized bool
}

// protocolClock timestamps proposals and closes. Nothing expires by it, so it only needs to agree with the others.
//
// It is the monotonic clock plus an offset. From slewStart, the offset moves from
// baseOffset by at most correction, at the rate 1/slewDivisor. It stays constant without further
// adjustments, so a paused or isolated node does not overshoot.
type protocolClock struct {
	siteCount      int
	isSynchronized bool

	baseOffset  time.Duration
	correction  time.Duration
	slewStart   time.Duration
	slewDivisor time.Duration
}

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
	var protocolOffsets []time.Duration
	for _, site := range otherSites {
		wallOffsets = append(wallOffsets, site.wallOffset)
		if site.isSynchronized {
			protocolOffsets = append(protocolOffsets, site.protocolOffset)
		}
	}
	switch {
	case !c.isSynchronized && len(protocolOffsets) > 0:
		c.setOffset(now.monotonic, computeMedian(protocolOffsets))
	case !c.isSynchronized:
		c.setOffset(now.monotonic, computeMedian(wallOffsets))
	case 1+len(protocolOffsets) >= majority:
		offset := c.getOffset(now.monotonic)
		if median := computeMedian(append(protocolOffsets, offset)); (median - offset).Abs() > siteTolerance {
			c.startSlew(now.monotonic, offset, median, siteSlewDivisor)
		} else {
			c.startSlew(now.monotonic, offset, min(max(computeMedian(wallOffsets), median-siteTolerance), median+siteTolerance), wallSlewDivisor)
		}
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
