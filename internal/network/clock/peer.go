package clock

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

const (
	// medianWindowSize samples give the round trip and the clock offset, which therefore follow a
	// change after about half as many probe intervals.
	medianWindowSize = 9
	jitterWindowSize = 24
	// minSampleCount samples make a round trip reliable enough for the delay matrix.
	minSampleCount = 5
	// jitterFactor converts the median difference between successive round trips to about two
	// standard deviations.
	jitterFactor = 2
	// steadyTolerance is how far, beyond the jitter, a round trip may be from the median and show no change.
	steadyTolerance = 3 * time.Millisecond
)

// peerState holds the measurements of one peer's current boot.
type peerState struct {
	id   config.NodeID
	site knowledge.Site

	lastProbe   probe
	receiveTime time.Duration // of lastProbe

	// sampledTime is the newest echoed time. Each is sampled once, so the backlog of probes that a
	// paused node reads on resuming yields one outlier, not a window of them.
	sampledTime time.Duration
	roundTrips  []time.Duration
	offsets     []time.Duration

	wallSamples wallHistory
	// isWrong means that the peer's wall clock was outside the last holdover that it reported, in any boot.
	isWrong bool

	delay delay
	// monotonicOffset is the peer's monotonic clock minus this node's. It is valid if offsets is
	// not empty.
	monotonicOffset time.Duration
}

func (p *peerState) observeProbe(received *probe, ownBoot bootID, now time.Duration) {
	if received.boot != p.lastProbe.boot {
		*p = peerState{id: p.id, site: p.site, delay: p.delay, isWrong: p.isWrong}
	}
	if received.holdover.isKnown {
		p.isWrong = received.holdover.getCorrection(0) != 0 || received.compensation != 0
	}
	p.lastProbe, p.receiveTime = *received, now
	roundTrip := now - received.echoedTime - received.holdDuration
	if received.echoedBoot != ownBoot || received.echoedTime <= p.sampledTime || roundTrip <= 0 {
		return
	}
	p.sampledTime = received.echoedTime
	p.roundTrips = appendToWindow(p.roundTrips, roundTrip, jitterWindowSize)
	offset := received.sendTime.monotonic + roundTrip/2 - now
	if (offset - p.monotonicOffset).Abs() > roundTrip+stepThreshold { // One of the two monotonic clocks has stood still.
		p.offsets = p.offsets[:0]
	}
	p.offsets = appendToWindow(p.offsets, offset, medianWindowSize)

	var buffer [jitterWindowSize]time.Duration
	p.monotonicOffset = computeMedian(append(buffer[:0], p.offsets...))
	p.delay.roundTrip = computeMedian(append(buffer[:0], p.roundTrips[len(p.roundTrips)-len(p.offsets):]...))
	// A step in the delay changes only one of the successive differences, so it is not taken for jitter.
	differences := buffer[:0]
	for index := 1; index < len(p.roundTrips); index++ {
		differences = append(differences, (p.roundTrips[index] - p.roundTrips[index-1]).Abs())
	}
	if len(differences) > 0 {
		p.delay.jitter = jitterFactor * computeMedian(differences)
	}
}

// sampleWallClock adds the wall clock of lastProbe, which echoes a probe of this process.
func (p *peerState) sampleWallClock() {
	received := &p.lastProbe
	wall := time.Duration(received.sendTime.wall)
	notBefore := min(received.echoedTime+received.holdDuration-2*received.holdDuration/driftDivisor, p.receiveTime)
	high := wall - notBefore + (p.receiveTime-notBefore)/driftDivisor
	p.wallSamples.addSample(wallSample{
		echoedTime: received.echoedTime, notBefore: notBefore, receiveTime: p.receiveTime, sourceOffset: received.sendTime.getWallOffset(),
		bounds: bounds{wall - p.receiveTime, high}, measuredHigh: high, correction: received.holdover.getCorrection(0), compensation: received.compensation,
		boundLead: received.boundLead, hasHoldover: received.holdover.isKnown,
	})
}

func (p *peerState) hasEnoughSamples() bool { return len(p.roundTrips) >= minSampleCount }

// isSteady reports whether the window is full, and its last round trip agrees with the median.
func (p *peerState) isSteady() bool {
	return len(p.roundTrips) == jitterWindowSize &&
		(p.roundTrips[jitterWindowSize-1]-p.delay.roundTrip).Abs() <= p.delay.jitter+steadyTolerance
}

// getSiteClocks returns the peer's clocks as offsets from this node's monotonic clock.
func (p *peerState) getSiteClocks() siteClocks {
	sendTime := p.lastProbe.sendTime.monotonic - p.monotonicOffset
	var excessDelay time.Duration
	if p.delay.roundTrip > maxRoundTrip*5/4 {
		excessDelay = p.delay.roundTrip / 2
	}
	return siteClocks{
		excessDelay:    excessDelay,
		wallOffset:     time.Duration(p.lastProbe.sendTime.wall) - sendTime,
		protocolOffset: time.Duration(p.lastProbe.protocolTime) - sendTime,
		isSynchronized: p.lastProbe.protocolTime != 0,
	}
}

func appendToWindow(window []time.Duration, sample time.Duration, windowSize int) []time.Duration {
	if len(window) == windowSize {
		window = slices.Delete(window, 0, 1)
	}
	return append(window, sample)
}

// computeMedian sorts values, which must not be empty, and returns the lower median.
func computeMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
