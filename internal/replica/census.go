package replica

import (
	"fmt"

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
	for site := range e.logs {
		if e.logs[site].integrated < e.logs[member].getLatest().known[site] {
			return false
		}
	}
	return true
}

// takeCensus applies the recovery rule to the reports of members, which this replica must hold.
func (r *Replica) takeCensus(e *epoch, members knowledge.SiteSet) *seal {
	result := &seal{epoch: e.number}
	if r.floor.Epoch == e.number {
		result.floor = r.floor.Timestamp
	}
	keyCloses := e.collectKeyCloses()
	for index := range e.streams {
		s, decided := &e.streams[index], &result.streams[index]
		decided.count = s.base
		for _, p := range s.getProposalsAfter(0) {
			acceptances := p.getAcceptances()
			if p.timestamp > result.floor && !s.role.Requirement.IsUnrefuted(members, &acceptances, p.findBlockers(keyCloses)) {
				continue
			}
			if p.sequence > decided.count+1 {
				decided.aborted.addRange(decided.count+1, p.sequence-1)
			}
			decided.count = p.sequence
		}
	}
	r.counters.Censuses++
	return result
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
			if p.early == 0 {
				continue
			}
			for _, key := range p.keys {
				bySite := closes[key]
				if bySite == nil {
					bySite = new([knowledge.MaxSites]order.Timestamp)
					closes[key] = bySite
				}
				for site := range p.early.All() {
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
	return p.rejected | closers&^p.accepted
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
	for index := range e.streams {
		for _, p := range e.streams[index].getProposalsAfter(0) {
			isCommitted, isDecided := chosen.getDecision(p)
			if isDecided && p.state != stateUndecided && p.state != stateRestored && isCommitted == (p.state == stateAborted) {
				panic(fmt.Sprintf("seal of epoch %d contradicts state %d of proposal %v", e.number, p.state, p.getID()))
			}
		}
	}
	r.progressAt = r.now.Monotonic
	r.markMetadataChanged()
}

func (s *seal) getDecision(p *proposal) (isCommitted, isDecided bool) {
	decided := &s.streams[p.stream.id]
	if p.sequence > decided.count {
		return false, true
	}
	return !decided.aborted.hasSequence(p.sequence), p.timestamp > s.floor
}

// applySeal decides the held proposals of s by the seal of its epoch.
func (r *Replica) applySeal(s *stream) {
	sealed := s.epoch.seal
	for _, p := range s.getProposalsAfter(s.decided) {
		s.decided = p.sequence
		isCommitted, isDecided := sealed.getDecision(p)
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
