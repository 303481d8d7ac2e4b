package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// GetWallClockError estimates how far this node's wall clock is ahead of the cluster's time, or behind it if negative.
// It needs IsSynchronized.
func (m *Monitor) GetWallClockError() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.getWallClockError(m.readClocks())
}

// GetCurrentRoundTrips is GetRoundTrips for operators. A round trip is 0 unless its link is known to carry probes now.
func (m *Monitor) GetCurrentRoundTrips() (matrix, jitter [][]time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.estimator.getCurrentRoundTrips(m.readClocks())
}

// getWallClockError measures from the median of the sites' wall clocks, limited to the interval. The interval's
// nearer end would understate the error by half a round trip.
func (e *estimator) getWallClockError(now reading) time.Duration {
	offsets := []time.Duration{now.getWallOffset()}
	for _, peer := range e.selectPeers(now) {
		if peer != nil {
			offsets = append(offsets, peer.getSiteClocks().wallOffset)
		}
	}
	interval := e.interval.getBounds(now.monotonic)
	return now.getWallOffset() + e.compensation - min(max(computeMedian(offsets), interval.low), interval.high)
}

func (e *estimator) getHeardSites(now reading) (heard knowledge.SiteSet) {
	for _, peer := range e.selectPeers(now) {
		if peer != nil {
			heard = heard.With(peer.site)
		}
	}
	return heard
}

// getCurrentRoundTrips keeps a link if at least one of its ends reports to this node, and each such end hears the other.
func (e *estimator) getCurrentRoundTrips(now reading) (roundTrips, jitter [][]time.Duration) {
	reports := map[knowledge.Site]knowledge.SiteSet{e.ownSite: e.getHeardSites(now)}
	for _, peer := range e.selectPeers(now) {
		if peer != nil {
			reports[peer.site] = peer.lastProbe.heardSites
		}
	}
	roundTrips, jitter, _ = e.matrix.getRoundTrips()
	allSites := knowledge.NewFullSiteSet(len(roundTrips))
	for first := range allSites.All() {
		for second := range allSites.All() {
			heardByFirst, hasFirst := reports[first]
			heardBySecond, hasSecond := reports[second]
			if !hasFirst && !hasSecond || hasFirst && !heardByFirst.Has(second) || hasSecond && !heardBySecond.Has(first) {
				roundTrips[first][second], jitter[first][second] = 0, 0
			}
		}
	}
	return roundTrips, jitter
}
