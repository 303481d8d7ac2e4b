package clock

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// A reboot leaves a node only its stored bound. This file has the rules that apply until a majority agrees again.

// isRefuted reports whether startBound proves a wall clock wrong (rule T8). That proves no other clock right.
func (c *intervalClock) isRefuted(measured bounds, now time.Duration) bool {
	return c.startBound != 0 && measured.high+agreementWidth < c.startBound-now/driftDivisor
}

// getBoundLead returns how far a node without a holdover knows its wall clock to be behind, or zero.
func (c *intervalClock) getBoundLead(now reading) time.Duration {
	if offset := now.getWallOffset(); !c.holdover.isKnown && c.isRefuted(bounds{offset, offset}, now.monotonic) {
		return c.startBound - offset
	}
	return 0
}

// boundRefutedClocks returns a time that the upper end must reach, or zero. A clock that its own node refutes can
// still advance to that node's bound, or to the holdover of any peer (rule S3).
func (c *intervalClock) boundRefutedClocks(sites []wallHistory, now time.Duration) time.Duration {
	if !slices.ContainsFunc(sites, func(h wallHistory) bool { return h.getNewest().boundLead != 0 }) {
		return 0
	}
	var highest time.Duration
	var unrefutedHighs []time.Duration
	for _, history := range sites {
		newest := history.getNewest()
		high := newest.getBounds(now).high + newest.correction + newest.boundLead
		if highest = max(highest, high); newest.boundLead == 0 {
			unrefutedHighs = append(unrefutedHighs, high)
		}
	}
	if majority := knowledge.GetMajority(c.siteCount); len(unrefutedHighs) >= majority {
		slices.Sort(unrefutedHighs)
		return unrefutedHighs[majority-1]
	}
	return highest
}

// mergePeerHoldover ignores a holdover beyond a time by which rows may have been dated (rule S3). That is the upper end, or
// before the first one an unrefuted clock, which peers may have counted in an agreement.
func (c *intervalClock) mergePeerHoldover(peer holdover, peerWall bounds, now reading) {
	limit, hasLimit := c.current.high, c.hasEarliest
	if !hasLimit {
		limit, hasLimit = now.getWallOffset(), c.startBound != 0 && c.getBoundLead(now) == 0
	}
	if !hasLimit || peerWall.low+peer.bounds.low <= limit+MaxFollowedStep {
		c.holdover.mergePeer(peer, peerWall)
	}
}

// limitLowerEnd lowers the lower end to the clock of a peer with a holdover, if that is over MaxFollowedStep earlier. The peer
// may be one of a rebooted majority that has dated rows by that time (rule S3). A compensated clock needs no sample,
// so that the first probe of a connection suffices.
func (c *intervalClock) limitLowerEnd(peer *peerState) {
	received := &peer.lastProbe
	correction := received.holdover.getCorrection(0)
	low := time.Duration(received.sendTime.wall) + correction - peer.receiveTime
	high := low
	if len(peer.wallSamples) > 0 && peer.wallSamples.getNewest().receiveTime == peer.receiveTime {
		high = peer.wallSamples.getNewest().bounds.high + correction
	} else if received.compensation == 0 {
		return
	}
	if high+MaxFollowedStep < c.current.low {
		c.current.low = low
	}
}
