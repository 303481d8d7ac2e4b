package synthesis

import (
	"fmt"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/scheme"
)

const (
	// maxColdLoss and maxContendedLoss are the shares by which local reads may raise the mean write latencies.
	maxColdLoss, maxContendedLoss = 0.04, 0.06
	// lossPenalty prices write latency beyond those shares, and lossSoftness rounds that corner, at which the descent would stop.
	lossPenalty, lossSoftness = 20, float64(time.Millisecond)
	// closeAge is how old a close can be when its successor leaves: the interval of a link, a flush and a sync.
	closeAge = 10 * time.Millisecond
	// commitOverhead is the time of a write's flushes and syncs. Predictions omit it, and it overlaps the wait for visibility.
	commitOverhead = 3 * time.Millisecond
	// leaseMargin lets a grant outlast the interval of an idle link, and a delay spike.
	leaseMargin = 2 * idleStatusInterval
)

// leaseObjective is the mean latency of reads and writes, as a function of each site's lead: its offset plus the visibility delay.
type leaseObjective struct {
	*model
	cold, contended latencyTerm
	issueDelays     siteTimes
	// coldLimit and contendedLimit are the highest acceptable means.
	coldLimit, contendedLimit float64
}

// newLeaseObjective is for schemes with the roles of s. unleased is what the policy would use without local reads.
func (m *model) newLeaseObjective(s, unleased *scheme.Scheme) *leaseObjective {
	baseline := m.predictLatency(unleased)
	o := &leaseObjective{model: m, coldLimit: (1 + maxColdLoss) * float64(baseline.Mean), contendedLimit: (1 + maxContendedLoss) * float64(baseline.ContendedMean)}
	o.cold, o.contended = m.newLatencyTerms(s, &m.searchWeights, 1, 1)
	for site := range m.live.All() {
		o.issueDelays[site] = m.linkDelays[site][s.Roles[site].Origin]
	}
	return o
}

// getReadLatencies returns each site's mean wait for the closes of all origins, or for a barrier if that is sooner.
func (m *model) getReadLatencies(s *scheme.Scheme, leads *siteTimes, clockError time.Duration) (latencies siteTimes) {
	for reader := range m.live.All() {
		var longestWait time.Duration
		for stream := range m.live.All() {
			if origin := s.Roles[stream].Origin; origin != reader {
				longestWait = max(longestWait, m.delays[origin][reader]+clockError+closeAge-leads[stream])
			}
		}
		latencies[reader] = min(time.Duration(smoothRamp(float64(longestWait), float64(closeAge))), m.floors[reader])
	}
	return latencies
}

// smoothRamp returns the mean of max(0, value - u) for u from 0 to width.
func smoothRamp(value, width float64) float64 {
	if value >= width {
		return value - width/2
	}
	return max(value, 0) * value / (2 * width)
}

func (o *leaseObjective) evaluateLeads(s *scheme.Scheme, leads *siteTimes) float64 {
	var cold, contended siteTimes
	for site := range o.live.All() {
		cold[site] = max(o.cold.commits[site], o.issueDelays[site]+leads[site]+o.maxClockError-commitOverhead)
		for stream := range o.live.All() {
			cold[site] = max(cold[site], min(leads[site]-leads[stream]+o.cold.waits[site][stream], o.cold.limits[site][stream]))
			contended[site] = max(contended[site], cold[site], leads[site]-leads[stream]+o.contended.waits[site][stream])
		}
	}
	reads := o.getReadLatencies(s, leads, o.maxClockError)
	getMean := func(times *siteTimes) float64 { return float64(o.searchWeights.getMean(times)) }
	weights := o.getCostWeights(false)
	writeCost := (weights.cold+weights.tailCold)*getMean(&cold) + (weights.contended+weights.tailContended)*getMean(&contended)
	excess := smoothRamp(float64(o.weights.getMean(&cold))-o.coldLimit+lossSoftness/2, lossSoftness) +
		smoothRamp(float64(o.weights.getMean(&contended))-o.contendedLimit+lossSoftness/2, lossSoftness)
	// Neither kind is ignored, since it may start before it is measured.
	readShare := min(max(o.readShare, uniformWeightShare), 1-uniformWeightShare)
	return (1-readShare)*writeCost + readShare*getMean(&reads) + lossPenalty*excess
}

func getLeads(s *scheme.Scheme) (leads siteTimes) {
	for site := range s.Live.All() {
		leads[site] = s.Roles[site].Offset + s.Leases.VisibilityDelay
	}
	return leads
}

// addLeases returns unleased with local reads, and with the offsets and visibility delay that minimize the leaseObjective.
func (m *model) addLeases(unleased scheme.Scheme) scheme.Scheme {
	objective, leads := m.newLeaseObjective(&unleased, &unleased), getLeads(&unleased)
	value := objective.evaluateLeads(&unleased, &leads)
	for step := 4 * initialStep; step >= finalPrecision; {
		previousValue := value
		for subset := m.live; subset != 0; subset = (subset - 1) & m.live {
			for _, change := range [...]time.Duration{step, -step} {
				changed := leads
				for site := range subset.All() {
					changed[site] = max(changed[site]+change, 0)
				}
				if changedValue := objective.evaluateLeads(&unleased, &changed); changedValue < value-float64(time.Microsecond) {
					leads, value = changed, changedValue
				}
			}
		}
		if value == previousValue {
			step /= 2
		}
	}
	leased := unleased
	leased.Roles, leased.Leases.MaxClockError = slices.Clone(unleased.Roles), m.maxClockError
	m.assignOffsets(&leased, &leads)
	for site := range m.live.All() {
		leased.Leases.VisibilityDelay = leads[site] - leased.Roles[site].Offset
		// The grants of one site beyond the nearest majority keep reads local while another is late.
		nearest := m.getNearestSites(site)
		grantor := nearest[min(m.siteCount/2+1, len(nearest)-1)]
		leased.Leases.Duration = max(leased.Leases.Duration, m.linkDelays[grantor][site]+2*m.maxClockError+leaseMargin)
	}
	leased.RetryLead = m.getRetryLead(&leased)
	return leased
}

// reconsiderLeased is Reconsider for a leased scheme with the right live sites and clock error.
func (m *model) reconsiderLeased(policy string, current *scheme.Scheme) (next scheme.Scheme, reason string, shouldSwitch bool) {
	unleased := m.buildUnleased(policy)
	if next = m.addLeases(unleased); policy != Auto && !hasSameStructure(current, &next) {
		return next, fmt.Sprintf(reasonPinned, policy), true
	}
	measureScheme := func(s *scheme.Scheme) candidate {
		objective, leads := m.newLeaseObjective(s, &unleased), getLeads(s)
		// Without a tolerance, lossPenalty would turn the noise in the delays into switches.
		objective.coldLimit, objective.contendedLimit = objective.coldLimit+lossSoftness, objective.contendedLimit+lossSoftness
		return candidate{*s, time.Duration(objective.evaluateLeads(s, &leads))}
	}
	previous, best := measureScheme(current), measureScheme(&next)
	// The leaseObjective ignores stalls and collisions, which decide between structures.
	isBetterStructure := !hasSameStructure(current, &next) && m.isClearGain(m.predictLatency(current).Cost, m.predictLatency(&next).Cost, autoSwitchGain)
	return selectScheme(previous, best, isBetterStructure || m.isClearGain(previous.cost, best.cost, autoSwitchGain), fmt.Sprintf("cost with %.0f%% local reads", 100*m.readShare))
}
