package partition

// An unused limit says nothing about the processors, and a delay shows only a round trip after the work was admitted, when it
// can no longer be refused. So the work in flight starts low, and grows with the work that has been executed.
// See journal/bugs/unknown-writes-under-cpu-overload.md.
const (
	// initialLimit is the cost that may start without any evidence of capacity.
	initialLimit = 2048
	// slowStartGain is the growth for each unit that is executed without a delay. The growth ends at targetStepDelay, so
	// it adds about slowStartGain*targetStepDelay/2 of work at any capacity.
	slowStartGain = 6
	// unusedDecrease halves the unused part of the limit in about 3.5 s, so a recurring burst keeps it.
	unusedDecrease = 0.01
)

// slowStart is a second limit on the work in flight. Delays stop its growth, and only disuse lowers it.
type slowStart struct {
	// limitOffset is the limit minus initialLimit, and previousOffset that at the end of the last window.
	limitOffset, previousOffset float64
	// pressure is the highest ratio of a processor's delay to its target in the last window, and at most 1.
	pressure float64
}

func (s *slowStart) getLimit() int { return initialLimit + int(s.limitOffset) }

func (s *slowStart) recordExecution(cost int) {
	s.limitOffset += slowStartGain * float64(cost) * (1 - s.pressure)
}

// finishWindow takes the window's highest cost in flight. The limit also grows while nothing finishes, since idle
// processors then wait for a failed site.
func (s *slowStart) finishWindow(peakCost int, pressure float64) {
	s.pressure = min(pressure, 1)
	if highestOffset := float64(max(slowStartGain*peakCost-initialLimit, 0)); s.limitOffset >= highestOffset {
		s.limitOffset = max(highestOffset, s.previousOffset*(1-unusedDecrease))
	} else {
		s.limitOffset += fastGrowth * float64(s.getLimit()) * (1 - s.pressure)
	}
	s.previousOffset = s.limitOffset
}
