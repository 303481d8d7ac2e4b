package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// reconfiguration has this replica's own reasons to change or seal the latest epoch. None of it affects safety.
type reconfiguration struct {
	requestedPlan      *Plan
	hasTimedOutRequest bool
	isDraining         bool
	quorumDelay        time.Duration // at the last flush; see selectCoordinator
	resignedEpoch      order.Epoch   // the last epoch whose coordination this replica gave up
	// isWaiting is set while a Paxos instance is needed, since waitingAt.
	isWaiting bool
	waitingAt time.Duration
}

// measureWait starts the wait for a Paxos instance if there is none, and returns its duration.
func (c *reconfiguration) measureWait(now time.Duration) time.Duration {
	if !c.isWaiting {
		c.isWaiting, c.waitingAt = true, now
	}
	return now - c.waitingAt
}

func (c *reconfiguration) endWait() { c.isWaiting = false }

// dropRequests follows the learning of any new epoch.
func (c *reconfiguration) dropRequests() { c.requestedPlan, c.hasTimedOutRequest = nil, false }

// startNeededBallots starts the Paxos instances that are needed, when it is this replica's turn. It acts only
// while a majority answers, so a replica that is cut off freezes nothing.
func (r *Replica) startNeededBallots() {
	r.roundTimeout = r.computeRoundTimeout()
	r.updateQuorumDelay()
	r.progress.decided = r.findDecidedPosition()
	latest := r.epochs.getLatest()
	if latest == nil || !r.links.hasQuorum() || !r.links.isChecked() || r.now.Timestamp == 0 || !r.mayRecoverWith(latest, r.getConnectedAcceptors(latest)) {
		r.reconfiguration.endWait()
		return
	}
	membership := r.planMembership()
	unsealed := r.selectEpochsToSeal(membership)
	needsNext := membership.isViable &&
		(membership.isChanged || r.reconfiguration.requestedPlan != nil || latest.isFrozen() || slices.Contains(unsealed, latest))
	if !membership.isViable { // An accepted successor may have been chosen, and may have made a joining member a voter.
		needsNext = len(latest.instances[topicNext].acceptor.Accepted.Value) > 0
	}
	if len(unsealed) == 0 && !needsNext {
		if r.reconfiguration.isWaiting { // A silent site has returned, so the successor would change nothing.
			latest.instances[topicNext].withdrawBallot()
		}
		r.reconfiguration.endWait()
		return
	}
	delay := time.Duration(r.getRank()) * r.roundTimeout
	if r.reconfiguration.measureWait(r.now.Monotonic) < delay && r.reconfiguration.requestedPlan == nil {
		return
	}
	for index, e := range unsealed {
		if !r.mayStartBallot(e, topicSeal, delay) {
			continue
		}
		if index == 0 && membership.failed|r.findDroppedVoters(e) == 0 && !e.isFrozen() {
			r.progress.recordStall(r.now.Monotonic)
		}
		r.startBallot(e, topicSeal)
	}
	if needsNext && r.mayStartBallot(latest, topicNext, delay) {
		r.startBallot(latest, topicNext)
	}
}

// mayStartBallot leaves a ballot alone until it has been silent for two round timeouts, which double with each own ballot.
// It starts none that the connected acceptors cannot finish.
func (r *Replica) mayStartBallot(e *epoch, topic topic, delay time.Duration) bool {
	in := &e.instances[topic]
	if !r.mayRecoverWith(e, r.getConnectedAcceptors(e)) {
		return false
	}
	return !in.isActive || r.now.Monotonic-in.activeAt >= 2*r.roundTimeout<<min(in.ballotCount, maxDoublings)+delay ||
		e.isFrozen() && r.hasFarSlowerProposer(in)
}

// hasFarSlowerProposer reports whether the highest ballot of in is that of a connected peer which needs far longer for it than
// this replica would for a new one. Of two replicas at most one finds that, so they do not preempt each other in turn.
func (r *Replica) hasFarSlowerProposer(in *instance) bool {
	for site := range r.links.getConnectedPeers().All() {
		h := &r.peers[site].header
		if ballot := in.acceptor.Promised; ballot.Round == in.highestRound && ballot.Proposer == uint64(h.member.Boot) {
			return h.quorumDelay != infiniteDelay && isFarSlower(h.quorumDelay, r.reconfiguration.quorumDelay)
		}
	}
	return false
}

// selectEpochsToSeal returns the epochs that cannot finish without a seal. A failed origin alone needs
// none: the others' closes exclude its stream, and the next epoch ends it. A stall seals every epoch
// before the issuing one at once, since its cause is likely to block each of them in turn.
func (r *Replica) selectEpochsToSeal(planned membership) []*epoch {
	if r.isBelowTruncationPosition() {
		return nil
	}
	latest, hasFailure := r.epochs.getLatest(), planned.failed != 0
	timeout := r.getStallTimeout() << r.progress.getStallDoublings(r.now.Monotonic)
	hasSplitVote := func(e *epoch) bool { return e.hasSplitVote(planned.failed | r.findDroppedVoters(e)) }
	// Without a split vote, the survivors' votes and closes are about to decide everything.
	// Without a viable successor, an early seal would freeze an epoch that resumes by itself when the
	// silence ends. See journal/design/failure-policy.md.
	if hasFailure && planned.isViable && slices.ContainsFunc(r.epochs.retained, hasSplitVote) {
		timeout = r.getStallTimeout() / 3
	}
	if !hasFailure {
		timeout += r.getSlowLinksAllowance()
	}
	// A voter that has returned as a new boot no longer counts as failed, but never finishes its part of the old epoch.
	if oldest := r.epochs.getEpoch(r.progress.decided.Epoch); oldest != nil && oldest != latest && r.isVoter(oldest) && r.hasRestartedVoter(oldest) {
		timeout = r.getStallTimeout() / 3
	}
	isStalled := r.now.Monotonic-r.progress.restartedAt > timeout+r.getQuiescentAllowance()
	// An epoch that has lost voters may turn out to need a seal too, so it joins that of a later epoch.
	var selected, degraded []*epoch
	for _, e := range r.epochs.retained {
		if e.seal != nil || r.isEpochDecided(e) {
			continue
		}
		isOldest := e.number == r.progress.decided.Epoch
		isBlocking := isStalled && (e.number < r.epochs.issuing || isOldest && (e != latest || hasFailure || r.isVoter(e)))
		// The old messages or late votes of a dropped site keep the stable position moving, but far behind the clock.
		isBlocking = isBlocking || planned.isViable && e.configuration.Scheme.Live&(r.links.delayed|r.findBackloggedLeavers())&^planned.live != 0
		dropped := r.findDroppedVoters(e)
		isBlocking = isBlocking || dropped != 0 && r.isVoter(e) && !e.canCommitWithout(dropped)
		// A successor that has dropped the failed voters restarts the stall timeout, but does not decide a split vote.
		isBlocking = isBlocking || dropped != 0 && r.isVoter(e) && hasSplitVote(e)
		// Closes keep the stable position moving in an epoch that needs the failed voters, so no stall would end it.
		isBlocking = isBlocking || hasFailure && planned.isViable && r.isVoter(e) && !e.canCommitWithout(planned.failed)
		// An origin that never learns of the successor keeps the stable position moving within e.
		isBlocking = isBlocking || r.isOverdue(e, 3*r.getStallTimeout())
		if isBlocking || e.isFrozen() || isOldest && e == latest && (r.reconfiguration.hasTimedOutRequest || r.hasFutureProposal(e)) && r.isVoter(e) {
			selected, degraded = append(append(selected, degraded...), e), nil
		} else if dropped != 0 && planned.isViable && r.isVoter(e) {
			degraded = append(degraded, e)
		}
	}
	return selected
}

// findDroppedVoters returns the disconnected voters of e that a successor has dropped. They no longer count as failed,
// but e may still need them.
func (r *Replica) findDroppedVoters(e *epoch) knowledge.SiteSet {
	return e.configuration.Scheme.Live &^ r.epochs.getLatest().configuration.Scheme.Live &^ r.links.connected
}

// hasFutureProposal reports whether a clock error has left a pending proposal of this site, for which no client waits any
// more, over a request timeout ahead of both the clock and the frontier. It blocks its keys until that time or a seal.
func (r *Replica) hasFutureProposal(e *epoch) bool {
	for lane := range lane(laneCount) {
		s := e.getStream(r.site, lane)
		for _, p := range slices.Backward(s.proposals) {
			if p.timestamp.Add(-r.limits.RequestTimeout) <= max(r.now.Timestamp, r.positions.frontier.Timestamp) {
				break
			}
			if p.isPending() && (p.request == nil || p.request.isAnswered) {
				return true
			}
		}
	}
	return false
}

func (r *Replica) hasRestartedVoter(e *epoch) bool {
	for site := range (e.configuration.Scheme.Live & r.links.getConnectedPeers()).All() {
		if !e.configuration.hasVoter(site, r.peers[site].header.member) {
			return true
		}
	}
	return false
}

// canCommitWithout reports whether some voters of e are not in failed, and each of those has an
// alternative that needs no failed site.
func (e *epoch) canCommitWithout(failed knowledge.SiteSet) bool {
	survivors := e.configuration.Scheme.Live &^ failed
	for site := range survivors.All() {
		if !slices.ContainsFunc(e.configuration.Scheme.Roles[site].Requirement, func(a knowledge.Alternative) bool {
			return survivors.HasAll(knowledge.Requirement{a}.GetParticipants())
		}) {
			return false
		}
	}
	return survivors != 0
}

// hasSplitVote reports whether every voter outside failed has voted on a proposal, and their votes can neither commit nor exclude it.
func (e *epoch) hasSplitVote(failed knowledge.SiteSet) bool {
	for index := range e.streams {
		s := &e.streams[index]
		votedCount := s.getCount()
		for site := range (e.configuration.Scheme.Live &^ failed).All() {
			votedCount = min(votedCount, s.voted[site])
		}
		for number, p := range s.getProposalsAfter(max(s.decided, s.getLastArchived())) {
			if number > votedCount {
				break
			}
			if p.state == stateUndecided && (p.rejected != 0 || p.hasUncheckedTimeBounds()) && p.hasUnblockedAlternative() {
				return true
			}
		}
	}
	return false
}

func (p *proposal) hasUnblockedAlternative() bool {
	return slices.ContainsFunc(p.stream.role.Requirement, func(a knowledge.Alternative) bool { return a.Acceptors&p.rejected == 0 })
}

// getRank returns the number of connected sites whose turn to start a ballot comes before this replica's:
// voters of the latest epoch that stay and serve first, then in the order of succession. The others are often slow.
func (r *Replica) getRank() int {
	configuration, leaving := r.epochs.getLatest().configuration, r.getDrainingSites()|r.getRedirectingSites()
	isVoter, rank := configuration.hasVoter(r.site, r.identity.member) && !leaving.Has(r.site), 0
	for site := range r.getQuorateSites().Without(r.site).All() {
		isPeerVoter := configuration.hasVoter(site, r.peers[site].header.member) && !leaving.Has(site)
		if isPeerVoter && !isVoter || isPeerVoter == isVoter && configuration.getSuccessionIndex(site) < configuration.getSuccessionIndex(r.site) {
			rank++
		}
	}
	return rank
}
