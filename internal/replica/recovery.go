package replica

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/knowledge"
)

const (
	// rankDelay separates the turns of successive proposers.
	rankDelay = 250 * time.Millisecond
	// ballotTimeout is how long a silent ballot is left alone. It doubles with each own ballot.
	ballotTimeout = 500 * time.Millisecond
	// stallBackoffWindow is how long a seal for a stall with no failure doubles the stall timeout, so
	// that an overloaded cluster does not spend its time on recovery.
	stallBackoffWindow = 10 * time.Second
	maxDoublings       = 3
)

// recoveryState is the part of a Replica that decides when to change or seal an epoch. None of it
// affects safety.
type recoveryState struct {
	standbyState
	coordinatorState
	advancedAt time.Duration // when the stable position last moved
	progressAt time.Duration // the same, or a later event that restarts the stall timeout
	// isWaiting is set while an instance is needed, since waitingAt.
	isWaiting bool
	waitingAt time.Duration

	stallCount         int
	stalledAt          time.Duration
	hasTimedOutRequest bool
	requestedPlan      *Plan
	isDraining         bool

	syncingPaxosMessages []paxosMessage // to this replica itself
}

// startNeededBallots starts the Paxos instances that are needed, when it is this replica's turn. It acts only
// while a majority answers, so a replica that is cut off freezes nothing.
func (r *Replica) startNeededBallots() {
	r.updateStandby()
	r.updateQuorumDelay()
	latest := r.getLatestEpoch()
	if latest == nil || !r.hasQuorum() || !r.isChecked() || r.now.Timestamp == 0 || !r.mayRecoverWith(latest, r.getConnectedAcceptors(latest)) {
		r.isWaiting = false
		return
	}
	membership := r.planMembership()
	unsealed := r.selectEpochsToSeal(membership)
	needsNext := membership.isViable &&
		(membership.isChanged || r.requestedPlan != nil || latest.isFrozen() || slices.Contains(unsealed, latest))
	if len(unsealed) == 0 && !needsNext {
		r.isWaiting = false
		return
	}
	if !r.isWaiting {
		r.isWaiting, r.waitingAt = true, r.now.Monotonic
	}
	delay := time.Duration(r.getRank()) * rankDelay
	if r.now.Monotonic-r.waitingAt < delay && r.requestedPlan == nil {
		return
	}
	for index, e := range unsealed {
		if !r.mayStartBallot(e, topicSeal, delay) {
			continue
		}
		if index == 0 && membership.failed == 0 && !e.isFrozen() {
			r.stallCount, r.stalledAt = r.getStallDoublings()+1, r.now.Monotonic
		}
		r.startBallot(e, topicSeal)
	}
	if needsNext && r.mayStartBallot(latest, topicNext, delay) {
		r.startBallot(latest, topicNext)
	}
}

// mayStartBallot leaves a running ballot alone, and starts none that the connected acceptors cannot finish.
func (r *Replica) mayStartBallot(e *epoch, topic topic, delay time.Duration) bool {
	in := &e.instances[topic]
	if !r.mayRecoverWith(e, r.getConnectedAcceptors(e)) {
		return false
	}
	return !in.isActive || r.now.Monotonic-in.activeAt >= ballotTimeout<<min(in.ballotCount, maxDoublings)+delay
}

func (r *Replica) getStallDoublings() int {
	if r.now.Monotonic-r.stalledAt > stallBackoffWindow {
		return 0
	}
	return min(r.stallCount, maxDoublings)
}

// selectEpochsToSeal returns the epochs that cannot finish without a seal. A failed origin alone needs
// none: the others' closes exclude its stream, and the next epoch ends it. A stall seals every epoch
// before the issuing one at once, since its cause is likely to block each of them in turn.
func (r *Replica) selectEpochsToSeal(planned membership) []*epoch {
	if r.isBelowFloor() {
		return nil
	}
	latest, hasFailure := r.getLatestEpoch(), planned.failed != 0
	timeout := r.limits.StallTimeout << r.getStallDoublings()
	// While only the frontier stands still, the failed origin is about to be excluded.
	// Without a viable successor, an early seal would freeze an epoch that resumes by itself when the
	// silence ends. See journal/failure-policy.md.
	if hasFailure && planned.isViable && (r.stable.IsBefore(r.frontier) || !latest.canCommitWithout(planned.failed)) {
		timeout = r.limits.StallTimeout / 3
	}
	if !hasFailure {
		timeout += r.getSlowLinksAllowance()
	}
	isStalled := r.now.Monotonic-r.progressAt > timeout+r.getDormantAllowance()
	var selected []*epoch
	for _, e := range r.epochs {
		if e.seal != nil || r.isFinished(e) {
			continue
		}
		isOldest := e.number == r.stable.Epoch
		isBlocking := isStalled && (e.number < r.issuingEpoch || isOldest && (e != latest || hasFailure || r.isVoter(e)))
		// An origin that never learns of the successor keeps the stable position moving within e.
		isBlocking = isBlocking || r.isOverdue(e, 3*r.limits.StallTimeout)
		if isBlocking || e.isFrozen() || isOldest && e == latest && r.hasTimedOutRequest && r.isVoter(e) {
			selected = append(selected, e)
		}
	}
	return selected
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

// getRank returns the number of connected sites whose turn to start a ballot comes before this replica's:
// voters of the latest epoch first, then in the order of succession.
func (r *Replica) getRank() int {
	configuration := r.getLatestEpoch().configuration
	isVoter, rank := configuration.hasVoter(r.site, r.member), 0
	for site := range r.getQuorateSites().Without(r.site).All() {
		isPeerVoter := configuration.hasVoter(site, r.peers[site].header.member)
		if isPeerVoter && !isVoter || isPeerVoter == isVoter && configuration.getSuccessionIndex(site) < configuration.getSuccessionIndex(r.site) {
			rank++
		}
	}
	return rank
}
