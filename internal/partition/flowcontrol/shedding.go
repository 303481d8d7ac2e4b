package flowcontrol

import "time"

// sheddingState says whose operations a Controller refuses.
type sheddingState uint8

const (
	notShedding sheddingState = iota
	sheddingAllSlots
	sheddingHotSlots
)

// demandMonitor tells clients that wait for their replies from those that do not. A long queue slows the former down without
// errors. For the latter it only adds latency, also to the other partitions' operations on their connections.
type demandMonitor struct {
	periodStart time.Duration
	// peakDemand is that of the current period, and highestDemand that of the last period in which it rose.
	peakDemand, highestDemand int
	risingCount               int
}

// recordDemand takes the costs that wait and that are in flight. It reports whether their sum has kept rising since none waited.
func (m *demandMonitor) recordDemand(now time.Duration, waitingCost, inFlightCost int) (isRising bool) {
	if waitingCost == 0 {
		*m = demandMonitor{periodStart: now, highestDemand: inFlightCost}
		return false
	}
	if m.peakDemand = max(m.peakDemand, waitingCost+inFlightCost); now-m.periodStart < demandPeriod {
		return false
	}
	if isRising = float64(m.peakDemand) > minDemandGrowth*float64(m.highestDemand); isRising {
		m.highestDemand, m.risingCount = m.peakDemand, m.risingCount+1
	}
	m.periodStart, m.peakDemand = now, 0
	return isRising && m.risingCount >= risingPeriodCount
}
