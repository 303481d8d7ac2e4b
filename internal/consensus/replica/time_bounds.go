package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

const (
	// maxTimeBoundsMargin bounds how much later a key expires because of rule T9, unless the one-way delay is nearly as long.
	maxTimeBoundsMargin = 200 * time.Millisecond
	// timeBoundsJitterAllowance covers the variation of a sync and a link that the last second has not shown.
	timeBoundsJitterAllowance = 10 * time.Millisecond
	// Above busyRequestCount unfinished requests, the margin covers queueing, because retries would add to it.
	busyRequestCount = 64
)

// TimeBoundsWriter is the part of a StateMachine that dates proposals (rules T4, T9 and T13).
type TimeBoundsWriter interface {
	// AddTimeBounds returns what an attempt that starts now proposes for the payload of a request that arrived requestAge
	// ago, or false if it must wait. With isTransitSlow it waits until the result cannot become outdated.
	AddTimeBounds(payload []byte, requestAge time.Duration, isTransitSlow bool) (timeBounded []byte, ok bool)
	// AreTimeBoundsOutdated reports whether this replica's clock has passed time bounds, and so cannot confirm it.
	AreTimeBoundsOutdated(timeBounded []byte) bool
	// NeedsTimeBoundsWitnesses reports whether only its acceptors confirm time bounds (rule T13). Every replica has the same result.
	NeedsTimeBoundsWitnesses(timeBounded []byte) bool
}

// GetTimeBoundsMargin returns how far to raise an upper end that is already lead ahead of the clocks, so that no voter's clock
// has passed it when a proposal of this site arrives. Any value is safe: a lower one causes retries, and a higher one delays expiry.
func (r *Replica) GetTimeBoundsMargin(lead time.Duration) time.Duration {
	e, peers := r.epochs.getLatest(), r.links.getConnectedPeers()
	if e == nil || peers == 0 {
		return 0
	}
	s, voters := e.getStream(r.site, mainLane), e.selectVotingPeers(peers)
	var transits [knowledge.MaxSites]time.Duration
	var longestRoundTrip time.Duration
	for site := range voters.All() {
		transits[site] = r.estimateProposalTransit(s.origin, site)
		longestRoundTrip = max(longestRoundTrip, r.peers[site].delay.GetRoundTrip())
	}
	commonDelay := max(r.stallMeter.GetStalls().Tail, r.getBusyRequestAge()-2*slices.Max(transits[:]))
	if s.origin != r.site {
		commonDelay = max(commonDelay, r.peers[s.origin].delay.GetTailDelay())
	}
	// A voter's tail delay counts only for that voter, so one that the quorum does not need cannot delay expiry.
	margins := make([]time.Duration, 0, knowledge.MaxSites)
	for site := range voters.All() {
		margins = append(margins, max(transits[site]-lead, 0)+max(commonDelay, r.peers[site].delay.GetTailDelay())+timeBoundsJitterAllowance)
	}
	slices.Sort(margins)
	majorityMargin := margins[min(r.getMajority()-1, len(margins))-1]
	quorumMargin := max(majorityMargin, selectRoundTrip(margins, s.role.Requirement, r.getMajority()))
	// The slowest voter is needed only if others fail, so it must not make a deadline over a round trip late.
	failoverMargin := min(slices.Max(margins), longestRoundTrip-2*lead-timeBoundsJitterAllowance)
	return min(max(quorumMargin, failoverMargin), r.computeTimeBoundsMarginLimit(e, peers))
}

// selectVotingPeers returns the voters among peers, or all of peers if none votes.
func (e *epoch) selectVotingPeers(peers knowledge.SiteSet) knowledge.SiteSet {
	return cmp.Or(peers&e.configuration.Scheme.Live, peers)
}

// estimateProposalTransit returns the usual delay to voter of a proposal that origin issues for this site.
func (r *Replica) estimateProposalTransit(origin, voter knowledge.Site) time.Duration {
	if origin != r.site {
		return r.getOutboundTransit(origin) + r.getTransit(origin, voter)
	}
	return r.getOutboundTransit(voter) + r.cadence.convertSlack(r.cadence.slacks[voter].request)
}

// getOutboundTransit bounds the clock error in the transit to a peer by the round trip, which has none.
func (r *Replica) getOutboundTransit(site knowledge.Site) time.Duration {
	roundTrip := r.peers[site].delay.GetRoundTrip()
	return min(max(r.getTransit(r.site, site), roundTrip/2), roundTrip)
}

// getBusyRequestAge returns the age of the oldest request, or zero for up to busyRequestCount requests.
func (r *Replica) getBusyRequestAge() time.Duration {
	if r.requests.count <= busyRequestCount || len(r.requests.timeouts) == 0 {
		return 0
	}
	return r.now.Monotonic - r.requests.timeouts[0].arrivalTime
}

// computeTimeBoundsMarginLimit keeps a minority of slow or distant voters from delaying expiry. It ignores other
// peers, since a returning one has no measured round trip.
func (r *Replica) computeTimeBoundsMarginLimit(e *epoch, peers knowledge.SiteSet) time.Duration {
	roundTrips := make([]time.Duration, 0, knowledge.MaxSites)
	for site := range e.selectVotingPeers(peers).All() {
		roundTrips = append(roundTrips, r.peers[site].delay.GetRoundTrip())
	}
	roundTrip := selectRoundTrip(roundTrips, e.getStream(r.site, mainLane).role.Requirement, r.getMajority())
	if delegate := e.getStream(r.site, mainLane).origin; delegate != r.site {
		roundTrip += r.peers[delegate].delay.GetRoundTrip()
	}
	margin := max(roundTrip+r.limits.StatusInterval, r.getBusyRequestAge())
	return min(margin, max(maxTimeBoundsMargin, min(roundTrip, r.roundTimeout)*3/4))
}

// selectRoundTrip returns the median of the peers' roundTrips, or a longer one if requirement needs more than a majority.
func selectRoundTrip(roundTrips []time.Duration, requirement knowledge.Requirement, majority int) time.Duration {
	slices.Sort(roundTrips)
	index, acceptorCount := len(roundTrips)/2, len(roundTrips)+1
	for _, alternative := range requirement {
		acceptorCount = min(acceptorCount, alternative.Acceptors.Count())
	}
	if len(requirement) > 0 && acceptorCount > majority {
		index = max(index, acceptorCount-2)
	}
	return roundTrips[index]
}

// hasOutdatedTimeBounds is false at the site that time-bounded p, whose clock had not passed the time bounds at that time.
func (r *Replica) hasOutdatedTimeBounds(p *proposal) bool {
	return p.stream.id.getSite() != r.site && !p.hasTimelyTimeBounds && r.executor.machine.AreTimeBoundsOutdated(p.getCommand())
}

// getTimeBoundsCheckers returns the sites of accepted that have compared the time bounds of p with their clocks.
func (p *proposal) getTimeBoundsCheckers(accepted knowledge.SiteSet) knowledge.SiteSet {
	return accepted.Without(p.stream.id.getSite())
}

// areTimeBoundsWitnessed reports whether a majority has logged a checker's acceptance of p, so that every census sees one (rule T13).
func (r *Replica) areTimeBoundsWitnessed(p *proposal, accepted knowledge.SiteSet) bool {
	checkers := p.getTimeBoundsCheckers(accepted)
	if checkers.Count() >= r.getMajority() {
		return true
	}
	// Each checker has logged its own acceptance. Another site can have logged one only if it has voted on p too.
	e, witnesses := p.stream.epoch, checkers
	for witness := range (knowledge.NewFullSiteSet(r.siteCount) &^ checkers).All() {
		if p.stream.voted[witness] < p.sequence {
			continue
		}
		for checker := range checkers.All() {
			if e.getView(witness, checker).voted[p.stream.id] >= p.sequence {
				witnesses = witnesses.With(witness)
				break
			}
		}
	}
	return witnesses.Count() >= r.getMajority()
}

// hasUncheckedTimeBounds reports whether a census must abort p by rule T13.
func (p *proposal) hasUncheckedTimeBounds() bool {
	return p.needsTimeBoundsWitnesses && p.getTimeBoundsCheckers(p.countVotes().accepted) == 0
}

// scheduleTimeBoundsWitness has this site log and send the first vote of a peer on its time bounds in s. Its own entry then
// completes the witnesses, usually before the last acceptor has answered.
func (r *Replica) scheduleTimeBoundsWitness(s *stream, voted sequence) {
	if s.id.getSite() == r.site && s.witnessed < min(voted, s.lastUnconfirmed) {
		s.witnessed, r.cadence.syncs.hasUnloggedTimeBoundsCheck = voted, true
		r.cadence.scheduleMessages(r.site)
	}
}

func (r *Replica) reportNewBoot() {
	if r.observeNewBoot != nil {
		r.observeNewBoot()
	}
}
