package clock

import (
	"context"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// lowerEndCheck compares the lower end with the samples that follow an epoch with a new boot (rule S8). That epoch's
// rows may be dated by an earlier cluster time.
type lowerEndCheck struct {
	isPending bool
	startTime time.Duration
	// limit, if hasLimit, is the latest time that a majority of the clocks have reached after startTime, as an offset as of limitTime.
	limit, limitTime time.Duration
	hasLimit         bool
}

// updateLimit follows each update of c. otherSites is as for updateInterval.
func (l *lowerEndCheck) updateLimit(c *intervalClock, otherSites []wallHistory) {
	if !l.isPending {
		return
	}
	var lows []time.Duration
	for _, history := range append(otherSites, c.ownSamples) {
		if newest := history.getNewest(); newest.echoedTime > l.startTime {
			lows = append(lows, newest.getBounds(c.updateTime.monotonic).low+newest.correction)
		}
	}
	majority := knowledge.GetMajority(c.siteCount)
	if len(lows) >= majority {
		slices.Sort(lows)
		l.limit, l.limitTime, l.hasLimit = lows[len(lows)-majority], c.updateTime.monotonic, true
		l.isPending = !c.hasLatest || c.current.low > l.limit+MaxFollowedStep
	}
}

// applyLimit lowers interval.Earliest, or marks it as unconfirmed, while the check is pending.
func (l *lowerEndCheck) applyLimit(interval *order.Interval, now time.Duration) {
	if l.isPending && l.hasLimit {
		interval.Earliest = min(interval.Earliest, order.Timestamp(l.limit+now-(now-l.limitTime)/driftDivisor))
	}
	interval.IsEarliestUnconfirmed = l.isPending && !l.hasLimit
}

func (e *estimator) recheckLowerEnd(now time.Duration) {
	e.lowerEndCheck = lowerEndCheck{isPending: true, startTime: now}
}

// RecheckLowerEnd sets order.Interval.IsEarliestUnconfirmed until a majority has answered later probes.
func (m *Monitor) RecheckLowerEnd() {
	m.mutex.Lock()
	m.estimator.recheckLowerEnd(m.readMonotonicClock())
	m.mutex.Unlock()
	m.RequestSamples()
}

// WaitForLowerEnd returns the next confirmed lower end, or the error of ctx.
func (m *Monitor) WaitForLowerEnd(ctx context.Context) (order.Timestamp, error) {
	for {
		if now := m.ReadInterval(); !now.IsEarliestUnconfirmed {
			return now.Earliest, nil
		}
		if err := timer.SleepFor(ctx, minRequestedProbeInterval); err != nil {
			return 0, err
		}
	}
}
