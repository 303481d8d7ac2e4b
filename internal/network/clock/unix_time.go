package clock

import "github.com/vurelia/onetrip/internal/consensus/order"

// ReadProtocolAndUnixTime returns Now, and the Unix time of the same instant: the node's wall clock, moved into its interval.
// unixTime is zero while that is open, since the wall clock may then be wrong by any amount.
func (m *Monitor) ReadProtocolAndUnixTime() (protocolTime, unixTime order.Timestamp) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.readAllClocks()
	if protocolTime = now.wall; m.estimator.clock.isSynchronized {
		protocolTime = m.estimator.clock.readTime(now.monotonic)
	}
	return protocolTime, estimateUnixTime(m.estimator.readInterval(now))
}

func estimateUnixTime(interval order.Interval) order.Timestamp {
	if !interval.IsClosed() {
		return 0
	}
	return min(max(interval.WallTime, interval.Earliest), interval.Latest).Add(interval.UnixOffset)
}
