package clock

import "github.com/vurelia/onetrip/internal/consensus/order"

// ReadProtocolAndUnixTime returns Now, and the Unix time of the same instant: the node's wall clock, moved into its interval.
func (m *Monitor) ReadProtocolAndUnixTime() (protocolTime, unixTime order.Timestamp) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.readAllClocks()
	if protocolTime = now.wall; m.estimator.clock.isSynchronized {
		protocolTime = m.estimator.clock.readTime(now.monotonic)
	}
	interval := m.estimator.readInterval(now)
	clusterTime := max(interval.WallTime, interval.Earliest)
	if interval.Latest != 0 {
		clusterTime = min(clusterTime, interval.Latest)
	}
	return protocolTime, clusterTime.Add(interval.UnixOffset)
}
