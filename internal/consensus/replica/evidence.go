package replica

import (
	"math"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// This file turns vote logs into the matrices that package knowledge evaluates.

// integrateEntries counts each entry whose proposals are all held (rule 1), and that is on disk if it
// is this replica's own.
func (r *Replica) integrateEntries(e *epoch) {
	for index := range e.logs {
		site, log := knowledge.Site(index), &e.logs[index]
		for log.integrated < log.getCount() && e.seal == nil {
			next := log.getEntry(log.integrated + 1)
			if r.flush.isSyncing && next == e.syncingEntry || !e.holdsProposals(&next.voted) {
				break
			}
			r.integrateEntry(e, site, log.getLatest(), next)
			log.integrated++
		}
	}
}

func (e *epoch) holdsProposals(counts *[maxStreams]sequence) bool {
	for index := range e.streams {
		if e.streams[index].getCount() < counts[index] {
			return false
		}
	}
	return true
}

func (r *Replica) integrateEntry(e *epoch, site knowledge.Site, previous, next *entry) {
	for index := range e.streams {
		s := &e.streams[index]
		s.voted[site] = next.voted[index]
		if site != r.site {
			r.scheduleTimeBoundsWitness(s, next.voted[index])
		}
		if s.origin == site {
			s.horizon = max(s.horizon, next.closed[index])
		}
	}
	hasRejection := false
	for _, exception := range next.exceptions {
		e.streams[exception.stream].recordException(site, exception)
		hasRejection = hasRejection || exception.kind == voteReject
	}
	e.hasNewEntry, e.areViewsSet = true, false
	if site != r.site {
		hasVotes := next.voted != previous.voted
		e.hasNewFacts = e.hasNewFacts || hasVotes || next.closed != previous.closed
		r.cadence.isUrgent = r.cadence.isUrgent || hasRejection || hasVotes && e.usesEvidence
	}
}

func (s *stream) recordException(site knowledge.Site, exception voteException) {
	for number := max(exception.first, s.base+1); number <= min(exception.last, s.getCount()); number++ {
		recorded := s.getVoteExceptions(number)
		if recorded.exceptional = recorded.exceptional.With(site); exception.kind == voteReject {
			recorded.rejected = recorded.rejected.With(site)
		}
	}
}

// countVotes derives the votes on p from the cumulative counters, so that integrating an entry loads no proposal.
func (p *proposal) countVotes() (votes tally) {
	s := p.stream
	for site, voted := range s.voted[:len(s.epoch.logs)] {
		if voted >= p.sequence {
			votes.accepted = votes.accepted.With(knowledge.Site(site))
		}
	}
	if votes.accepted &^= p.rejected; s.epoch.getDefaultVote(s) == voteEarly {
		votes.early = votes.accepted &^ p.exceptional
	}
	return votes
}

// getView returns the last integrated entry of subject that witness has logged.
func (e *epoch) getView(witness, subject knowledge.Site) *entry {
	latest, log := e.logs[witness].getLatest(), &e.logs[subject]
	if witness == subject {
		return latest
	}
	return log.getEntry(min(latest.known[subject], log.integrated))
}

func (e *epoch) updateViews() {
	if e.areViewsSet {
		return
	}
	for witness := range knowledge.Site(len(e.logs)) {
		for subject := range knowledge.Site(len(e.logs)) {
			e.views[witness][subject] = e.getView(witness, subject)
		}
	}
	e.areViewsSet = true
}

// buildMatrix returns, for each witness, the subjects whose vote log satisfies hasFact as far as that
// witness has logged it.
func (e *epoch) buildMatrix(subjects knowledge.SiteSet, hasFact func(subject knowledge.Site, view *entry) bool) knowledge.Matrix {
	e.updateViews()
	var matrix knowledge.Matrix
	for witness := range e.logs {
		for subject := range subjects.All() {
			if hasFact(subject, e.views[witness][subject]) {
				matrix[witness] = matrix[witness].With(subject)
			}
		}
	}
	return matrix
}

// getAcceptances returns who has logged whose acceptance of p, as far as p's requirement asks.
func (p *proposal) getAcceptances() knowledge.Matrix {
	s, accepted := p.stream, p.countVotes().accepted
	if s.hasWitnesses {
		return p.getLoggedAcceptances(accepted)
	}
	var matrix knowledge.Matrix
	for site := range accepted.All() {
		matrix[site] = knowledge.NewSiteSet(site)
	}
	return matrix
}

// getLoggedAcceptances returns who has logged the acceptance of p by each site of accepted.
func (p *proposal) getLoggedAcceptances(accepted knowledge.SiteSet) knowledge.Matrix {
	return p.stream.epoch.buildMatrix(accepted, func(_ knowledge.Site, view *entry) bool { return view.voted[p.stream.id] >= p.sequence })
}

// unknownSequence stands for the sequence of a proposal that this replica does not hold, and on which
// no integrated entry has therefore voted.
const unknownSequence sequence = math.MaxUint64

// getBlocks returns who has logged whose rejection of, or stream close over, a proposal of s.
func (s *stream) getBlocks(number sequence, timestamp order.Timestamp, accepted knowledge.SiteSet) knowledge.Matrix {
	others := knowledge.NewFullSiteSet(len(s.epoch.logs)) &^ accepted
	return s.epoch.buildMatrix(others, func(_ knowledge.Site, view *entry) bool {
		return view.voted[s.id] >= number || view.closed[s.id] >= timestamp
	})
}

// findClosers returns the sites whose integrated vote logs close s at or above timestamp.
func (s *stream) findClosers(timestamp order.Timestamp) knowledge.SiteSet {
	var closers knowledge.SiteSet
	for site := range s.epoch.logs {
		if s.epoch.logs[site].getLatest().closed[s.id] >= timestamp {
			closers = closers.With(knowledge.Site(site))
		}
	}
	return closers
}

func (s *stream) isExcluded(blocks knowledge.Matrix) bool {
	return s.role.Requirement.IsRobustlyExcluded(&blocks, len(s.epoch.logs))
}
