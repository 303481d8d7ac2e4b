package replica

import (
	"cmp"
	"slices"
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// seal is the final decision on the proposals of an epoch, and the value that seal(e) chooses.
type seal struct {
	epoch order.Epoch
	// The seal says nothing of proposals through count that are at or below truncation position (rule 5).
	truncationPosition order.Timestamp
	streams            [maxStreams]streamSeal
}

// streamSeal commits the proposals through count that are not in aborted, and aborts all others.
type streamSeal struct {
	count   sequence
	aborted sequenceSet
}

// addCommit commits number, which is above count, and aborts the proposals between the two.
func (s *streamSeal) addCommit(number sequence) {
	if number > s.count+1 {
		s.aborted.addRange(s.count+1, number-1)
	}
	s.count = number
}

// holdsReport reports whether this replica has integrated the frozen vote log of member, which has
// logLength entries, and every other log as far as that member knows it (rule 2).
func (e *epoch) holdsReport(member knowledge.Site, logLength logIndex) bool {
	if e.logs[member].integrated < logLength {
		return false
	}
	last := e.logs[member].getEntry(max(logLength, e.logs[member].base))
	for site := range e.logs {
		if e.logs[site].integrated < last.known[site] {
			return false
		}
	}
	return true
}

// getReportLength returns the length of this replica's vote log of e. After a rollback, peers may have
// returned lost entries without what those refer to, so an unverified replica leaves such entries out.
func (r *Replica) getReportLength(e *epoch) logIndex {
	length := e.logs[r.site].getCount()
	for !r.isVerified(r.site, e) && length > e.logs[r.site].base && !e.holdsReport(r.site, length) {
		length--
	}
	return length
}

// takeCensus applies the recovery rule to the reports of members, which this replica must hold. It returns
// nil if a proposal needs another member.
func (r *Replica) takeCensus(e *epoch, members knowledge.Quorum) *seal {
	result := &seal{epoch: e.number}
	if r.positions.truncationPosition.Epoch == e.number {
		result.truncationPosition = r.positions.truncationPosition.Timestamp
	}
	stable := r.positions.stable
	keyCloses := e.collectKeyCloses(stable)
	undecided := map[order.KeyHash]order.Timestamp{} // the first such proposal on each key
	for index := range e.streams {
		s, decided := &e.streams[index], &result.streams[index]
		*decided = s.sealStableProposals(members, result.truncationPosition, stable)
		for number, p := range s.getProposalsAfter(s.countStable(stable)) {
			if p.timestamp > result.truncationPosition {
				switch p.decideByCensus(members, keyCloses) {
				case knowledge.VerdictUndecided:
					for _, key := range p.listBlockingKeys() {
						undecided[key] = min(cmp.Or(undecided[key], p.timestamp), p.timestamp)
					}
				case knowledge.VerdictAbort:
					continue
				case knowledge.VerdictCommit:
				}
			}
			decided.addCommit(number)
		}
	}
	if len(undecided) > 0 && e.configuration.Scheme.AllowsNonRobustExclusion() && e.commitsSuccessor(result, undecided, stable) {
		return nil
	}
	r.counters.Censuses++
	return result
}

func (p *proposal) decideByCensus(members knowledge.Quorum, closes keyCloses) knowledge.Verdict {
	if p.hasUncheckedTimeBounds() {
		return knowledge.VerdictAbort
	}
	acceptances := p.getAcceptances()
	return p.stream.role.Requirement.DecideByCensus(members, &acceptances, p.findBlockers(closes), len(p.stream.epoch.logs))
}

// sealStableProposals returns the seal of the proposals of s at or below stable, of which an absent site can retain millions.
// Each was committed, or robustly excluded without early votes, so its verdict needs neither its keys nor another proposal.
func (s *stream) sealStableProposals(members knowledge.Quorum, truncationPosition order.Timestamp, stable order.Position) streamSeal {
	sealed, committedCounts := streamSeal{count: s.base}, map[knowledge.SiteSet]sequence{}
	for number, h := range s.getHeadersThrough(s.countStable(stable)) {
		isCommitted := h.state != stateAborted
		if h.state == stateRestored { // A checkpoint does not distinguish an aborted proposal from one without effect.
			count, isCounted := committedCounts[h.rejected]
			if !isCounted {
				count = s.countCommittedByVotes(h.voteExceptions)
				committedCounts[h.rejected] = count
			}
			if number > count {
				p := proposal{timestamp: h.timestamp, stream: s, sequence: number, voteExceptions: h.voteExceptions}
				isCommitted = p.decideByCensus(members, nil) != knowledge.VerdictAbort
			}
		}
		if isCommitted || h.timestamp <= truncationPosition {
			sealed.addCommit(number)
		}
	}
	return sealed
}

// countCommittedByVotes returns the sequence through which the cumulative votes commit every proposal with exceptions.
func (s *stream) countCommittedByVotes(exceptions voteExceptions) sequence {
	return s.base + sequence(sort.Search(int(s.getCount()-s.base), func(index int) bool {
		p := proposal{stream: s, sequence: s.base + 1 + sequence(index), voteExceptions: exceptions}
		acceptances := p.getAcceptances()
		return !s.role.Requirement.IsCommitted(&acceptances)
	}))
}

// commitsSuccessor reports whether sealed commits a proposal after the given timestamp of one of its keys. Its early
// votes may have excluded the earlier proposal, which is the only exclusion that need not be robust.
func (e *epoch) commitsSuccessor(sealed *seal, timestamps map[order.KeyHash]order.Timestamp, stable order.Position) bool {
	for index := range e.streams {
		s := &e.streams[index]
		for number, p := range s.getProposalsAfter(s.countStable(stable)) {
			isCommitted, _ := sealed.getDecision(p.stream.id, number, p.timestamp)
			if isCommitted && slices.ContainsFunc(p.listClosedKeys(), func(key order.KeyHash) bool { return cmp.Or(timestamps[key], p.timestamp) < p.timestamp }) {
				return true
			}
		}
	}
	return false
}

// keyCloses holds each site's highest early vote on each key.
type keyCloses map[order.KeyHash]*[knowledge.MaxSites]order.Timestamp

// collectKeyCloses returns the early votes that can close over a proposal above stable.
func (e *epoch) collectKeyCloses(stable order.Position) keyCloses {
	closes := keyCloses{}
	if !e.configuration.Scheme.EarlyVotes {
		return closes
	}
	for index := range e.streams {
		s := &e.streams[index]
		for _, p := range s.getProposalsAfter(s.countStable(stable)) {
			early := p.countVotes().early
			if early == 0 {
				continue
			}
			for _, key := range p.listClosedKeys() {
				bySite := closes[key]
				if bySite == nil {
					bySite = new([knowledge.MaxSites]order.Timestamp)
					closes[key] = bySite
				}
				for site := range early.All() {
					bySite[site] = max(bySite[site], p.timestamp)
				}
			}
		}
	}
	return closes
}

// findBlockers returns the sites that, by the integrated vote logs, will never accept p.
func (p *proposal) findBlockers(closes keyCloses) knowledge.SiteSet {
	closers := p.stream.findClosers(p.timestamp)
	for _, key := range p.listBlockingKeys() {
		for site, bySite := 0, closes[key]; bySite != nil && site < knowledge.MaxSites; site++ {
			if bySite[site] >= p.timestamp {
				closers = closers.With(knowledge.Site(site))
			}
		}
	}
	return p.rejected | closers&^p.countVotes().accepted
}

// holdsSealedProposals reports whether this replica holds every proposal that sealed commits (rule 4).
func (e *epoch) holdsSealedProposals(sealed *seal) bool {
	var counts [maxStreams]sequence
	for index := range counts {
		counts[index] = sealed.streams[index].count
	}
	return e.holdsProposals(&counts)
}

// addSeal records the chosen seal of e.
func (r *Replica) addSeal(e *epoch, chosen *seal) {
	if e.seal != nil {
		return
	}
	e.seal, e.hasNewEntry = chosen, true
	e.instances[topicSeal] = instance{}
	e.cursors[r.site].isSealed = true
	r.progress.restartTimeout(r.now.Monotonic)
	r.markMetadataChanged()
}

func (s *seal) isEqual(other *seal) bool {
	return s.truncationPosition == other.truncationPosition && slices.EqualFunc(s.streams[:], other.streams[:], func(a, b streamSeal) bool {
		return a.count == b.count && slices.Equal(a.aborted, b.aborted)
	})
}

func (s *seal) getDecision(id streamID, number sequence, timestamp order.Timestamp) (isCommitted, isDecided bool) {
	decided := &s.streams[id]
	if number > decided.count {
		return false, true
	}
	return !decided.aborted.hasSequence(number), timestamp > s.truncationPosition
}

// applySeal decides the held proposals of s by the seal of its epoch.
func (r *Replica) applySeal(s *stream) {
	sealed := s.epoch.seal
	for _, p := range s.getProposalsAfter(max(s.decided, s.getLastArchived())) {
		s.decided = p.sequence
		isCommitted, isDecided := sealed.getDecision(s.id, p.sequence, p.timestamp)
		switch {
		case p.state != stateUndecided || !isDecided:
		case isCommitted:
			r.commitProposal(p)
			r.counters.SealCommits++
		default:
			r.resolveProposal(p, stateAborted)
			r.counters.SealAborts++
		}
	}
	if s.getCount() >= sealed.streams[s.id].count {
		s.horizon = order.MaxTimestamp
	}
}
