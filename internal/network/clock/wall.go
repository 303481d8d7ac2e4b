package clock

import (
	"slices"
	"time"
)

// driftDivisor bounds the rate error of a running monotonic clock at 1/driftDivisor.
const driftDivisor = 1000

// bounds is a range of times, as offsets from this node's monotonic clock.
type bounds struct{ low, high time.Duration }

func (b bounds) getWidth() time.Duration { return b.high - b.low }

func (b bounds) widenBy(margin time.Duration) bounds { return bounds{b.low - margin, b.high + margin} }

func (b bounds) shiftBy(offset time.Duration) bounds { return bounds{b.low + offset, b.high + offset} }

func (b bounds) extendTo(other bounds) bounds {
	return bounds{min(b.low, other.low), max(b.high, other.high)}
}

// getGapTo returns the shortest shift after which b overlaps other.
func (b bounds) getGapTo(other bounds) time.Duration {
	return max(other.low-b.high, 0) + min(other.high-b.low, 0)
}

// narrowTo returns the intersection with other, or b if that is empty.
func (b bounds) narrowTo(other bounds) bounds {
	if b.getGapTo(other) != 0 {
		return b
	}
	return bounds{max(b.low, other.low), min(b.high, other.high)}
}

// wallSample is one reading of a node's wall clock.
type wallSample struct {
	// The clock was read between these two times of this node's monotonic clock.
	notBefore, receiveTime time.Duration
	// echoedTime precedes the reading even if this node froze in between, which notBefore does not.
	echoedTime time.Duration
	// bounds contains the wall clock as of receiveTime, whatever the delays in each direction were.
	bounds bounds
	// measuredHigh is bounds.high as of notBefore. It is not narrowed by earlier samples, which a freeze makes too low.
	measuredHigh time.Duration
	// sourceOffset is the source's wall clock minus its own monotonic clock, which changes only by a step.
	sourceOffset time.Duration
	// correction is an amount by which the source knows its clock to be behind, or ahead if negative. It is 0 for a right clock.
	correction time.Duration
	// compensation is that of the source's stepState.
	compensation time.Duration
	// boundLead and hasHoldover are from the source's probe.
	boundLead   time.Duration
	hasHoldover bool
}

func (s *wallSample) getBounds(now time.Duration) bounds {
	return s.bounds.widenBy((now - s.receiveTime) / driftDivisor)
}

// wallHistory holds the samples of one process from the last observationLifetime and one before, oldest first.
type wallHistory []wallSample

func (h wallHistory) getNewest() *wallSample { return &h[len(h)-1] }

// addSample narrows sample by its predecessor, so that a delayed probe does not widen the interval.
func (h *wallHistory) addSample(sample wallSample) {
	if len(*h) > 0 {
		previous := h.getNewest()
		change := (sample.sourceOffset - previous.sourceOffset).Abs() + (sample.receiveTime-previous.receiveTime)/driftDivisor
		sample.bounds = sample.bounds.narrowTo(previous.bounds.widenBy(change))
	}
	*h = append(*h, sample)
	for len(*h) > 1 && sample.receiveTime-(*h)[1].receiveTime > observationLifetime {
		*h = (*h)[1:]
	}
}

// getBoundsSince returns bounds that contain every sample from the last one before instant through the newest, without
// and with their corrections. isCovered is false unless there is a sample on each side of instant (rule T2).
func (h wallHistory) getBoundsSince(instant, now time.Duration) (measured, corrected bounds, isCovered bool) {
	newest := h.getNewest()
	measured, corrected = newest.getBounds(now), newest.getBounds(now).shiftBy(newest.correction)
	for _, sample := range slices.Backward(h) {
		sampled := sample.getBounds(now)
		measured, corrected = measured.extendTo(sampled), corrected.extendTo(sampled.shiftBy(sample.correction))
		if sample.receiveTime <= instant {
			return measured, corrected, newest.notBefore >= instant
		}
	}
	return measured, corrected, false
}
