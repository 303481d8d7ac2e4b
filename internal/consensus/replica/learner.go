package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/peerdelay"
)

// A replica whose links do not carry the load, or whose clock is ahead, cannot vote in time. It becomes a learner: it leaves
// the live sites as a draining one does, and its clients use another site. So does a slow one for which redirecting is not enough.
// See journal/design/slow-links.md.
const (
	// A window is slow if a delay exceeds its threshold and slowFactor times that of the other voters. slowWindowCount of
	// them in a row start a learner period, and as many others end it.
	slowFactor      = 3
	slowWindowCount = 4
	// A window is also slow if the clock is more than maxClockLead ahead of most peers'. See journal/reviews/liveness-findings.md.
	maxClockLead = time.Second
	// A learner period lasts at least minLearnerDuration, and learnerBackoff times the previous one, up to flapWindow, if that
	// ended within flapWindow. Without its clients a replica can look healthy.
	minLearnerDuration = 4 * time.Second
	learnerBackoff     = 4
)

// learnerCause names why a replica cannot vote in time, for its log. It is empty without a cause.
type learnerCause string

const (
	causeMemory         learnerCause = "execution backlog"
	causeStalls         learnerCause = "stalls"
	causeClock          learnerCause = "clock ahead"
	causeInboundLinks   learnerCause = "slow inbound links"
	causeInboundBacklog learnerCause = "inbound backlog"
	causeOutboundLinks  learnerCause = "slow outbound links"
	causeMissingData    learnerCause = "missing data"
)

// learner decides when such a replica leaves the live sites, and when it returns. None of it affects safety.
type learner struct {
	// transitionWindowCount is the number of windows in a row whose slowness disagrees with isActive.
	transitionWindowCount int
	neededWindowCount     int // in a row
	isActive              bool
	cause                 learnerCause // of the last slow window, or of an immediate start
	changedAt, duration   time.Duration
}

// IsLearner reports whether the replica cannot vote in time, so that new requests should go elsewhere.
func (r *Replica) IsLearner() bool { return r.learner.isActive }

// GetLearnerCause describes why the replica last became a learner.
func (r *Replica) GetLearnerCause() string { return string(r.learner.cause) }

// IsClockAhead reports whether most peers receive this replica's messages over maxClockLead before their send time. Its
// writes then wait for the peers' clocks, so new requests should go elsewhere even while the replica is needed as a voter.
func (r *Replica) IsClockAhead() bool {
	peers, behindCount := r.links.getConnectedPeers(), 0
	for site := range peers.All() {
		if r.peers[site].header.delayReport.Transits[r.site] < -maxClockLead {
			behindCount++
		}
	}
	return 2*behindCount > peers.Count()
}

// isLeaving reports whether the replica asks to be outside the live sites.
func (r *Replica) isLeaving() bool { return r.reconfiguration.isDraining || r.learner.isActive }

// recordWindow runs at the end of each peerdelay.Window. A replica that is needed returns after returnRank others
// have had their turn. Otherwise all would return where one suffices, and then leave again.
func (s *learner) recordWindow(now time.Duration, isSlow, isNeeded bool, returnRank int) {
	if s.transitionWindowCount++; isSlow == s.isActive {
		s.transitionWindowCount = 0
	}
	if s.neededWindowCount++; !isNeeded {
		s.neededWindowCount = 0
	}
	sinceChange := now - s.changedAt
	switch {
	case s.isActive && (s.neededWindowCount > slowWindowCount*returnRank || s.transitionWindowCount >= slowWindowCount && sinceChange >= s.duration):
		s.isActive, s.changedAt, s.transitionWindowCount = false, now, 0
	case !s.isActive && !isNeeded && s.transitionWindowCount >= slowWindowCount:
		s.becomeLearner(now)
	}
}

func (s *learner) becomeLearner(now time.Duration) {
	if now-s.changedAt > flapWindow {
		s.duration = 0
	}
	s.duration = min(max(learnerBackoff*s.duration, minLearnerDuration), flapWindow)
	s.isActive, s.changedAt, s.transitionWindowCount = true, now, 0
}

// getOtherVoters returns those that the latest epoch names and that stay, since a slow replica often loses contact with a peer.
func (r *Replica) getOtherVoters() knowledge.SiteSet {
	latest := r.epochs.getLatest()
	if latest == nil {
		return 0
	}
	return latest.configuration.Scheme.Live.Without(r.site) &^ r.getDrainingSites()
}

func (r *Replica) getReturnRank() int {
	return (r.links.connected & knowledge.NewFullSiteSet(int(r.site)) &^ r.getOtherVoters()).Count()
}

// hasLateAttempt reports whether a proposal of q was excluded, or q has taken a window longer than a round trip.
// A large payload is expected to, since it is spread first.
func (r *Replica) hasLateAttempt(q *request) bool {
	return q.exclusionCount > 0 ||
		q.attempt != nil && len(q.Payload) <= maxUnsplitBytes && (r.now.Monotonic-q.arrivalTime-peerdelay.Window)/2 > r.reconfiguration.quorumDelay
}

// compareWithVoters returns why the last window was slow, and reports whether the other voters would be at most
// a bare majority without this replica.
func (r *Replica) compareWithVoters() (cause learnerCause, isNeeded bool) {
	latest, voters := r.epochs.getLatest(), r.getOtherVoters()
	if voters.Count() <= r.getMajority() {
		return "", true
	}
	if r.isCatchingUp() && r.progress.currentWindowCount == 0 { // A backlog explains the queues of its links.
		return "", false
	}
	inboundDelay := r.computeMedianDelay(voters, func(p *peer) time.Duration { return p.header.sendDelay })
	outboundDelay := r.computeMedianDelay(voters, func(p *peer) time.Duration { return p.sendDelay })
	// A single origin or a relay can be too slow while most links have no queue. A processor's backlog is no such evidence.
	lacksData := r.isVoter(latest) && (r.findSitesAhead()&voters).Count() >= r.getMajority() && r.peers[r.site].header.backlogDelay <= MaxLinkDelay
	isClockAhead := r.computeCommonTransit() > max(maxClockLead, slowFactor*outboundDelay)
	isInboundSlow := inboundDelay > max(peerdelay.Window, slowFactor*outboundDelay)
	// Pacing keeps outboundDelay low, so late attempts show that the links do not even carry the paced load.
	isOutboundSlow := r.hasSlowLinks() && inboundDelay == 0 && !r.hasRecentQueue(latest.getStream(r.site, mainLane).origin) &&
		slices.ContainsFunc(r.requests.timeouts, r.hasLateAttempt)
	switch {
	case r.IsRedirecting() && r.hasExecutionBacklog(r.getMaxVoterBacklog()):
		cause = causeMemory
	case r.isStallingScheme(latest):
		cause = causeStalls
	case r.isDispensable(r.site, latest) && r.isVoter(latest): // A slow processor reads its links late, which also resembles a clock error.
	case isClockAhead:
		cause = causeClock
	case isInboundSlow:
		cause = causeInboundLinks
	case r.hasLateDelegate(latest, voters):
	case isOutboundSlow:
		cause = causeOutboundLinks
	case lacksData:
		cause = causeMissingData
	}
	return cause, false
}

// isCatchingUp reports whether the replica is no voter for a reason other than its speed. It is then expected to have a backlog.
func (r *Replica) isCatchingUp() bool { return !r.learner.isActive && !r.isLatestVoter() }

func (r *Replica) isLatestVoter() bool {
	latest := r.epochs.getLatest()
	return latest != nil && r.isVoter(latest)
}

// hasLateDelegate reports whether this site's delegate is far slower than its other peers, which explains late attempts and a lag.
func (r *Replica) hasLateDelegate(e *epoch, voters knowledge.SiteSet) bool {
	getRoundTrip := func(p *peer) time.Duration { return p.delay.GetRoundTrip() }
	origin := e.getStream(r.site, mainLane).origin
	return origin != r.site && isFarSlower(getRoundTrip(&r.peers[origin]), r.computeMedianDelay(voters, getRoundTrip))
}

func (r *Replica) computeMedianDelay(sites knowledge.SiteSet, getDelay func(*peer) time.Duration) time.Duration {
	var storage [knowledge.MaxSites]time.Duration
	delays := storage[:0]
	for site := range sites.All() {
		delays = append(delays, getDelay(&r.peers[site]))
	}
	slices.Sort(delays)
	return delays[len(delays)/2]
}
