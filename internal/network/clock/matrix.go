package clock

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// staleRowAge is the difference in age at which the older of a link's two measurements is ignored.
const staleRowAge = time.Second

// delay is the measurement of one link. A roundTrip of 0 means unknown.
type delay struct {
	roundTrip time.Duration
	jitter    time.Duration
}

// delayRow holds one site's measurements, by the other site.
type delayRow [knowledge.MaxSites]delay

// delayMatrix holds the latest row of each site.
type delayMatrix struct {
	siteCount   int
	ownSite     knowledge.Site
	rows        [knowledge.MaxSites]delayRow
	updateTimes [knowledge.MaxSites]time.Duration
}

// mergeRow keeps the previous value of each entry that row does not know, as after a restart.
func (m *delayMatrix) mergeRow(site knowledge.Site, row *delayRow, now time.Duration) {
	for other, measured := range row {
		if measured.roundTrip > 0 {
			m.rows[site][other] = measured
		}
	}
	m.updateTimes[site] = now
}

// getDelay combines the measurements that the two ends of a link have made.
func (m *delayMatrix) getDelay(first, second knowledge.Site) delay {
	if m.updateTimes[first] < m.updateTimes[second] {
		first, second = second, first
	}
	newer, older := m.rows[first][second], m.rows[second][first]
	switch {
	case newer.roundTrip == 0:
		return older
	case older.roundTrip == 0 || m.updateTimes[first]-m.updateTimes[second] > staleRowAge:
		return newer
	}
	return delay{roundTrip: (newer.roundTrip + older.roundTrip) / 2, jitter: (newer.jitter + older.jitter) / 2}
}

func (m *delayMatrix) getRoundTrips() (roundTrips, jitter [][]time.Duration, measured knowledge.SiteSet) {
	allSites := knowledge.NewFullSiteSet(m.siteCount)
	var known knowledge.Matrix
	for from := range allSites.All() {
		roundTrips = append(roundTrips, make([]time.Duration, m.siteCount))
		jitter = append(jitter, make([]time.Duration, m.siteCount))
		known[from] = known[from].With(from)
		for to := range allSites.Without(from).All() {
			if combined := m.getDelay(from, to); combined.roundTrip > 0 {
				roundTrips[from][to], jitter[from][to] = combined.roundTrip, combined.jitter
				known[from] = known[from].With(to)
			}
		}
	}
	for candidate := range allSites + 1 {
		if candidate.Has(m.ownSite) && candidate.Count() > measured.Count() && isClique(candidate, &known) {
			measured = candidate
		}
	}
	return roundTrips, jitter, measured
}

func isClique(sites knowledge.SiteSet, known *knowledge.Matrix) bool {
	for site := range sites.All() {
		if !known[site].HasAll(sites) {
			return false
		}
	}
	return true
}
