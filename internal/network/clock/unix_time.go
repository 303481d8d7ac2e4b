package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// ProtocolLags has how far the sites' protocol clocks are behind this node's, if each is compared with its own wall clock.
// Protocol clocks assume that a round trip has equal halves, whereas this comparison involves no delay.
type ProtocolLags struct {
	// BySite is zero for a site that has no recent probe with a holdover.
	BySite [knowledge.MaxSites]time.Duration
	Median time.Duration
}

// ReadProtocolAndUnixTime returns Now, and the Unix time of the same instant: the node's wall clock, moved into its interval.
// unixTime is zero while that is open, since the wall clock may then be wrong by any amount.
func (m *Monitor) ReadProtocolAndUnixTime() (protocolTime, unixTime order.Timestamp, lags ProtocolLags) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.readAllClocks()
	if protocolTime = now.wall; m.estimator.clock.isSynchronized {
		protocolTime = m.estimator.clock.readTime(now.monotonic)
	}
	interval := m.estimator.readInterval(now)
	if unixTime = estimateUnixTime(interval); unixTime != 0 {
		lags = m.estimator.measureProtocolLags(now, protocolTime, unixTime.Add(-interval.UnixOffset))
	}
	return protocolTime, unixTime, lags
}

func (e *estimator) measureProtocolLags(now reading, protocolTime, clusterTime order.Timestamp) (lags ProtocolLags) {
	measured := make([]time.Duration, 1, knowledge.MaxSites) // This node has no lag.
	for site, peer := range e.selectPeers(now) {
		if peer == nil || peer.lastProbe.protocolTime == 0 || !peer.lastProbe.holdover.isKnown {
			continue
		}
		sendTime := peer.lastProbe.sendTime.wall.Add(peer.lastProbe.holdover.getCorrection(0))
		lag := protocolTime.Sub(clusterTime) - peer.lastProbe.protocolTime.Sub(sendTime)
		// A wall clock that is ahead must not date the probe after its arrival.
		wallLead := max(sendTime.Sub(clusterTime.Add(peer.receiveTime-now.monotonic)), 0)
		lags.BySite[site], measured = lag-wallLead, append(measured, lag)
	}
	lags.Median = computeMedian(measured)
	return lags
}

func estimateUnixTime(interval order.Interval) order.Timestamp {
	if !interval.IsClosed() {
		return 0
	}
	return min(max(interval.WallTime, interval.Earliest), interval.Latest).Add(interval.UnixOffset)
}
