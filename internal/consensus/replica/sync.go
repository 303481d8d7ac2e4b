package replica

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// A flush without a record adds no fact, and needs no sync. Its messages carry barriers, their replies, and the origin's
// close of its own streams (rule 3). See journal/design/unsynced-flushes.md.

// syncSchedule decides which flushes have a record. Any choice is safe.
type syncSchedule struct {
	recordAt time.Duration // the start of the last flush with a record
	// unvoted origins have proposals that this replica has not voted on, and unsent ones lack a vote that they need.
	unvoted, unsent knowledge.SiteSet
	// voteDeadlines has the time at which the slack of the oldest unsent vote ends, for each origin in unsent.
	voteDeadlines [knowledge.MaxSites]time.Duration
	// hasUnloggedTimeBoundsCheck is set by scheduleTimeBoundsWitness.
	hasUnloggedTimeBoundsCheck bool
}

func (s *syncSchedule) addRecord(now time.Duration) {
	s.recordAt, s.unvoted, s.hasUnloggedTimeBoundsCheck = now, 0, false
}

func (s *syncSchedule) addMessage(to knowledge.Site) {
	if !s.unvoted.Has(to) {
		s.unsent = s.unsent.Without(to)
	}
}

// scheduleVote follows the arrival of a proposal.
func (r *Replica) scheduleVote(origin knowledge.Site) {
	s := &r.cadence.syncs
	if slack := &r.cadence.slacks[origin]; !s.unsent.Has(origin) && !slack.isVoteRedundant {
		s.unsent, s.voteDeadlines[origin] = s.unsent.With(origin), r.now.Monotonic+slack.answer
	}
	s.unvoted = s.unvoted.With(origin)
}

// isVoteDue reports whether the next flush could be too late for a vote that origin waits for.
func (r *Replica) isVoteDue(origin knowledge.Site) bool {
	return r.cadence.syncs.unsent.Has(origin) && r.now.Monotonic+r.cadence.activeFlushInterval > r.cadence.syncs.voteDeadlines[origin]
}

// isSteady reports whether e, the latest epoch, is the only one in use, and a message would depend on no unsynced
// metadata or Paxos state.
func (r *Replica) isSteady(e *epoch) bool {
	for site := range r.peers {
		if len(r.peers[site].outbox) > 0 {
			return false
		}
	}
	return e != nil && !r.flush.isMetadataChanged && r.canVote(e) && r.positions.stable.Epoch == e.number && r.epochs.issuing == e.number
}

// needsRecord reports whether this flush must be synced, or has a fact that a client may wait for.
func (r *Replica) needsRecord() bool {
	e := r.epochs.getLatest()
	if !r.isSteady(e) || e.usesEvidence || e.hasDelegates || r.now.Monotonic-r.cadence.syncs.recordAt >= r.limits.IdleInterval || r.hasLateVoter() {
		return true
	}
	for lane := range lane(laneCount) {
		if s := e.getStream(r.site, lane); len(s.backlog) > 0 || r.chooseClose(s, 0) == order.MaxTimestamp {
			return true
		}
	}
	for site := range r.links.getConnectedPeers().All() {
		if r.peers[site].header.relayed.Has(r.site) || r.cadence.syncs.unvoted.Has(site) && (r.isVoteDue(site) || r.shouldExpediteConflicts()) {
			return true
		}
	}
	return r.cadence.syncs.hasUnloggedTimeBoundsCheck || r.transactions.inputLog.NeedsRecord()
}

// closeInMemory closes this site's streams in the latest epoch without an entry, and returns the timestamp.
func (r *Replica) closeInMemory() order.Timestamp {
	e := r.epochs.getLatest()
	closed := r.chooseClose(e.getStream(r.site, mainLane), 0)
	for lane := range lane(laneCount) {
		s := e.getStream(r.site, lane)
		s.horizon = max(s.horizon, closed)
	}
	return closed
}

// applyOriginClose counts the close in h for each stream of origin whose earlier proposals are all held.
func (r *Replica) applyOriginClose(origin knowledge.Site, h *header) {
	e, issued := r.epochs.getEpoch(h.latestEpoch), findReplicationProgress(h.progressReports, h.latestEpoch)
	if h.closed == 0 || e == nil || issued == nil {
		return
	}
	for lane := range lane(laneCount) {
		if s := e.getStream(origin, lane); s.getCount() >= issued.proposals[s.id] {
			s.horizon = max(s.horizon, h.closed)
		}
	}
}

// findRelayedSources returns the sites whose data in the latest epoch this replica asks any peer to relay.
func (r *Replica) findRelayedSources() (sources knowledge.SiteSet) {
	for site := range r.links.getConnectedPeers().All() {
		sources |= r.peers[site].requestedSources
	}
	return sources
}
