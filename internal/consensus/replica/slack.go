package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
)

// The slack of a fact is how much later it could reach a peer without delaying a client. This file derives it from the
// scheme and the measured delays. None of it affects safety. See journal/design/message-cadence.md.

// unconnectedTransit exceeds any slack.
const unconnectedTransit = time.Minute

// linkSlack has the slack of each kind of fact that this replica sends to one peer.
type linkSlack struct {
	close   time.Duration
	request time.Duration // this site's proposals and barriers
	answer  time.Duration // votes on the peer's proposals, and replies to its barriers
	// isVoteRedundant is set if nearer voters commit the peer's proposals, by a margin for jitter.
	isVoteRedundant bool
	// conflict is for any proposal or vote while writes conflict, relative to the slowest of those writes.
	conflict time.Duration
}

// getTransit returns the lowest recent delay of a link. It includes the error between the two clocks, as timestamps do.
func (r *Replica) getTransit(from, to knowledge.Site) time.Duration {
	switch {
	case from == to:
		return 0
	case to == r.site && r.links.connected.Has(from):
		return r.peers[from].delay.GetTransit().Lowest
	case to != r.site && r.links.connected.Has(to) && r.peers[to].header.connected.Has(from):
		return r.peers[to].header.delayReport.Transits[from]
	}
	return unconnectedTransit
}

// computeVoteDelays returns when each voter's vote on a proposal of origin reaches learner, and when a majority's have.
func (r *Replica) computeVoteDelays(voters knowledge.SiteSet, origin, learner knowledge.Site) (delays [knowledge.MaxSites]time.Duration, commitDelay time.Duration) {
	var storage [knowledge.MaxSites]time.Duration
	sorted := storage[:0]
	for voter := range voters.All() {
		delays[voter] = r.getTransit(origin, voter) + r.getTransit(voter, learner)
		sorted = append(sorted, delays[voter])
	}
	slices.Sort(sorted)
	return delays, sorted[r.getMajority()-1]
}

// computeSlacks returns zeros unless each site issues its own proposals and commits on any majority.
// The two links of a path through a voter share its slack.
func (r *Replica) computeSlacks() (slacks [knowledge.MaxSites]linkSlack) {
	e := r.epochs.getIssuing()
	if e == nil || e.usesEvidence || e.hasDelegates || r.positions.stable.Epoch != r.epochs.getLatestNumber() || !r.links.hasQuorum() || r.isStallingAlone() {
		return slacks
	}
	voters, roles := e.configuration.Scheme.Live, e.configuration.Scheme.Roles
	pathLatencies, highestLatency := r.computeConflictLatencies(e)
	for site := range slacks {
		slacks[site] = linkSlack{unconnectedTransit, unconnectedTransit, unconnectedTransit, false, (highestLatency - pathLatencies[site]) / 2}
	}
	for learner := range r.links.connected.All() {
		delays, commitDelay := r.computeVoteDelays(voters, learner, learner)
		slacks[learner].close = commitDelay - r.getTransit(r.site, learner) - roles[learner].Offset + roles[r.site].Offset
		slacks[learner].close = min(slacks[learner].close, r.getReadSlack(e, learner))
		for voter := range voters.All() {
			slack := (commitDelay - delays[voter]).Abs() / 2 // A slightly farther voter completes the majority under jitter.
			if learner == r.site {
				slacks[voter].request = slack
			} else if voter == r.site {
				slacks[learner].answer = slack
				slacks[learner].isVoteRedundant = delays[voter] > commitDelay+2*r.limits.ActiveInterval
			}
		}
	}
	return slacks
}

// computeConflictLatencies is for writes that directly follow a conflicting proposal of any site. It returns their highest
// latency, and for each link of this replica the latest time at which such a write gets a needed vote through it.
func (r *Replica) computeConflictLatencies(e *epoch) (pathLatencies [knowledge.MaxSites]time.Duration, highest time.Duration) {
	voters, roles := e.configuration.Scheme.Live, e.configuration.Scheme.Roles
	for learner := range (voters & r.links.connected).All() {
		for origin := range (voters & r.links.connected).All() {
			delays, commitDelay := r.computeVoteDelays(voters, origin, learner)
			lead := roles[learner].Offset - roles[origin].Offset
			highest = max(highest, lead+commitDelay)
			for voter := range knowledge.Site(r.siteCount) { // A third nested iterator would allocate.
				switch {
				case !voters.Has(voter) || delays[voter] > commitDelay:
				case voter == r.site:
					pathLatencies[learner] = max(pathLatencies[learner], lead+delays[voter])
				case origin == r.site:
					pathLatencies[voter] = max(pathLatencies[voter], lead+delays[voter])
				}
			}
		}
	}
	return pathLatencies, highest
}
