package partition

import "time"

const (
	limiterWindow = 50 * time.Millisecond
	// The loop has caught up at the end of a busy period of at most maxBusyPeriod, if no client connection has then waited
	// longer than that for a thread. A lower delay does not justify refusals. The step delay is the time since it last caught up.
	maxBusyPeriod = 25 * time.Millisecond
	// The limiter regulates each delay to its target. A burst recurs each round trip, since its replies admit the next one,
	// so only a longer step delay shows saturation. The slowest voter has a higher target than the others, so that it alone
	// throttles the partition only when it would otherwise fall behind.
	targetStepDelay        = 200 * time.Millisecond
	targetSlowestStepDelay = 2 * targetStepDelay
	targetLinkDelay        = 30 * time.Millisecond
	// Above maxLinkDelay, each window cuts the limit to linkDecrease below the work in flight. What the links do not
	// carry in time is excluded and sent again, which would sustain the backlog.
	maxLinkDelay, linkDecrease = 100 * time.Millisecond, 0.2

	// An unused limit returns to baselineLimit, a burst that takes a replica a few tens of milliseconds.
	baselineLimit = 8192
	// Busy processors lower the limit to minLimit, since other partitions may be the cause. Slow links lower it further.
	minLimit = 512
	// These are the largest changes of the limit in one window. They are small because their effect shows a
	// round trip later. The additive part equalizes the limits of the sites.
	fastGrowth, slowGrowth, maxDecrease = 0.12, 0.02, 0.06
	saturationDecrease                  = 0.015 // for each targetStepDelay of saturation
	additiveGrowth                      = 16
)

// limiter bounds a partition's work in flight to what the processors and links of its replicas can serve. It reacts
// to their queueing delays, not to latency, which also rises when a site fails. See journal/admission.md and slow-links.md.
type limiter struct {
	inFlightCost int
	peakCost     int // the highest inFlightCost of the window
	// limitOffset is the limit minus baselineLimit.
	limitOffset int

	windowStart time.Duration
	lastStepEnd time.Duration
	// A busy period is a step, with the preceding steps that left work to it.
	isBusy          bool
	busyPeriodStart time.Duration
	catchUpTime     time.Duration
}

func (l *limiter) getLimit() int         { return baselineLimit + l.limitOffset }
func (l *limiter) getAvailableCost() int { return l.getLimit() - l.inFlightCost }

func (l *limiter) getStepDelay() time.Duration { return l.lastStepEnd - l.catchUpTime }

// recordStep notes one step of the loop, and the wait of client connections at its end.
func (l *limiter) recordStep(start, end time.Duration, hasLeftWork bool, queueDelay time.Duration) {
	if !l.isBusy {
		l.busyPeriodStart = start
	}
	if !hasLeftWork && max(end-l.busyPeriodStart, queueDelay) <= maxBusyPeriod {
		l.catchUpTime = end
	}
	l.lastStepEnd, l.isBusy = end, hasLeftWork
}

// adjustLimit ends a window that is complete. Its functions are Replica.ShareStepDelay and Replica.GetLinkDelay.
func (l *limiter) adjustLimit(isShedding bool, shareStepDelay func(time.Duration) (highest, secondHighest time.Duration),
	getLinkDelay func() time.Duration,
) {
	if l.lastStepEnd-l.windowStart < limiterWindow {
		return
	}
	stepDelay := l.getStepDelay()
	highest, secondHighest := shareStepDelay(stepDelay)
	pressure := max(float64(max(stepDelay, secondHighest))/float64(targetStepDelay), float64(highest)/float64(targetSlowestStepDelay))
	limit, linkDelay := l.getLimit(), getLinkDelay()
	if linkDelay > maxLinkDelay {
		limit = int(float64(min(limit, l.inFlightCost)) * (1 - linkDecrease))
	}
	lowestLimit := min(limit+additiveGrowth, minLimit)
	if pressure > 1 { // Halving at most, since a replica that has paused has little in flight.
		limit = int(float64(max(min(limit, max(l.peakCost, l.inFlightCost)), limit/2)) * (1 - min(saturationDecrease*pressure, maxDecrease)))
	}
	pressure = max(min(pressure, 1), float64(linkDelay)/float64(targetLinkDelay))
	l.windowStart, l.peakCost = l.lastStepEnd, 0

	growth := fastGrowth
	if isShedding || pressure > 1 {
		growth = slowGrowth
	}
	limit = int(float64(limit)*(1+max(growth*(1-pressure), -maxDecrease))) + additiveGrowth
	l.limitOffset = max(min(limit, max(2*l.inFlightCost, baselineLimit)), lowestLimit) - baselineLimit
}
