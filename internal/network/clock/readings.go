package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Readings has a node's clocks at one instant, for a comparison between them.
type Readings struct {
	// Monotonic and Wall are the system's clocks with all their steps and slew. Only the accepted steps are subtracted from Wall.
	Monotonic time.Duration
	Wall      order.Timestamp
	// Protocol follows the median of the sites' clocks. It is zero until it has been taken from a majority.
	Protocol order.Timestamp
	Interval order.Interval
}

// TakeReadings reads every clock.
func (m *Monitor) TakeReadings() Readings {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	e, system := m.estimator, m.readSlewedClocks()
	now := e.convertReading(e.slew.convertReading(system))
	return Readings{system.monotonic, system.wall.Add(-e.acceptance.UnixOffset), e.clock.readTime(now.monotonic), e.readInterval(now)}
}
