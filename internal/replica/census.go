package replica

import (
	"cmp"
	"slices"

	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/order"
)

// seal is the final decision on the proposals of an epoch, and the value that seal(e) chooses.
type seal struct {
	epoch order.Epoch
	// The seal says nothing of proposals through count that are at or below floor (rule 5).
	floor   order.Timestamp
	streams [maxStreams]streamSeal
}

// streamSeal commits the proposals through count that are not in aborted, and aborts all others.
type streamSeal struct {
	count   sequence
	aborted sequenceSet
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
	if r.positions.floor.Epoch == e.number {
		result.floor = r.positions.floor.Timestamp
	}
	keyCloses := e.collectKeyCloses()
	undecided := map[order.KeyHash]order.Timestamp{} // the first such proposal on each key
	for index := range e.streams {
		s, decided := &e.streams[index], &result.streams[index]
		decided.count = s.base
		for _, p := range s.getProposalsAfter(0) {
			if acceptances := p.getAcceptances(); p.timestamp > result.floor {
				switch s.role.Requirement.DecideByCensus(members, &acceptances, p.findBlockers(keyCloses), r.siteCount) {
				case knowledge.VerdictUndecided:
					for _, key := range p.keys {
						undecided[key] = min(cmp.Or(undecided[key], p.timestamp), p.timestamp)
					}
				case knowledge.VerdictAbort:
					continue
				case knowledge.VerdictCommit:
				}
			}
			if p.sequence > decided.count+1 {
				decided.aborted.addRange(decided.count+1, p.sequence-1)
			}
			decided.count = p.sequence
		}
	}
	if len(undecided) > 0 && e.configuration.Scheme.AllowsNonRobustExclusion() && e.commitsSuccessor(result, undecided) {
		return nil
	}
	r.counters.Censuses++
	return result
}

// commitsSuccessor reports whether sealed commits a proposal after the given timestamp of one of its keys. Its early
// votes may have excluded the earlier proposal, which is the only exclusion that need not be robust.
func (e *epoch) commitsSuccessor(sealed *seal, timestamps map[order.KeyHash]order.Timestamp) bool {
	for index := range e.streams {
		for number, p := range e.streams[index].getProposalsAfter(0) {
			isCommitted, _ := sealed.getDecision(p.stream.id, number, p.timestamp)
			if isCommitted && slices.ContainsFunc(p.keys, func(key order.KeyHash) bool { return cmp.Or(timestamps[key], p.timestamp) < p.timestamp }) {
				return true
			}
		}
	}
	return false
}

// keyCloses holds each site's highest early vote on each key.
type keyCloses map[order.KeyHash]*[knowledge.MaxSites]order.Timestamp

func (e *epoch) collectKeyCloses() keyCloses {
	closes := keyCloses{}
	if !e.configuration.Scheme.EarlyVotes {
		return closes
	}
	for index := range e.streams {
		for _, p := range e.streams[index].getProposalsAfter(0) {
			early := p.countVotes().early
			if early == 0 {
				continue
			}
			for _, key := range p.keys {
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
	for _, key := range p.keys {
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
	return s.floor == other.floor && slices.EqualFunc(s.streams[:], other.streams[:], func(a, b streamSeal) bool {
		return a.count == b.count && slices.Equal(a.aborted, b.aborted)
	})
}

func (s *seal) getDecision(id streamID, number sequence, timestamp order.Timestamp) (isCommitted, isDecided bool) {
	decided := &s.streams[id]
	if number > decided.count {
		return false, true
	}
	return !decided.aborted.hasSequence(number), timestamp > s.floor
}

// applySeal decides the held proposals of s by the seal of its epoch.
func (r *Replica) applySeal(s *stream) {
	sealed := s.epoch.seal
	for _, p := range s.getProposalsAfter(s.decided) {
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
