package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// holdover is the intersection of the intervals on which a majority agreed, advanced without the wall clock. A wall clock
// outside it has a known error (rule T2).
type holdover struct {
	bounds  bounds
	isKnown bool
}

func serializeHoldover(c *codec.Coder, h *holdover) {
	if codec.Bool(c, &h.isKnown); h.isKnown {
		codec.Signed(c, &h.bounds.low, 0)
		codec.Signed(c, &h.bounds.high, h.bounds.low)
	}
}

// advanceBy allows for the rate error during elapsed, and for a suspend of up to suspended.
func (h holdover) advanceBy(elapsed, suspended time.Duration) holdover {
	h.bounds = h.bounds.widenBy(elapsed / driftDivisor)
	h.bounds.high += max(suspended, 0)
	return h
}

// getCorrection returns an amount by which a clock with offset is certainly behind, or ahead if negative.
func (h holdover) getCorrection(offset time.Duration) time.Duration {
	if !h.isKnown {
		return 0
	}
	return bounds{offset, offset}.getGapTo(h.bounds)
}

// mergeAgreement keeps the part of h that agreed contains, since a clock that is wrong by less than agreementWidth widens that.
func (h *holdover) mergeAgreement(agreed bounds) {
	if h.isKnown {
		agreed = agreed.narrowTo(h.bounds)
	}
	*h = holdover{agreed, true}
}

// mergePeer narrows h by a peer's holdover, whose bounds are offsets from that peer's wall clock.
func (h *holdover) mergePeer(peer holdover, peerWall bounds) {
	received := bounds{peerWall.low + peer.bounds.low, peerWall.high + peer.bounds.high}
	switch {
	case !peer.isKnown:
	case h.isKnown:
		h.bounds = h.bounds.narrowTo(received)
	default:
		*h = holdover{received, true}
	}
}

// discardPeerHoldovers reverts to ownHoldover if the wall clock has stepped into that. A frozen peer's holdover would
// otherwise keep correcting the repaired clock (rule T2).
func (c *intervalClock) discardPeerHoldovers(now reading, compensation time.Duration) {
	isInside := func(h holdover) bool {
		return h.advanceBy(now.monotonic-c.updateTime.monotonic, c.getSuspendedDuration(now)).getCorrection(now.getWallOffset()) == 0
	}
	if compensation == 0 && c.hasStepped(now) && c.ownHoldover.isKnown && isInside(c.ownHoldover) && !isInside(c.holdover) {
		c.holdover = c.ownHoldover
	}
}
