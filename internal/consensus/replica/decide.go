package replica

import (
	"slices"
	"sort"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// decideProposals commits and aborts what the new facts or the seal of e allow, and raises its horizons.
func (r *Replica) decideProposals(e *epoch) {
	if !e.hasNewEntry {
		return
	}
	e.hasNewEntry = false
	for index := range e.streams {
		s := &e.streams[index]
		if e.seal != nil {
			r.applySeal(s)
		} else if !r.positions.isFinished(e) {
			r.decideStream(s)
			if s.horizon != order.MaxTimestamp && s.findClosers(s.horizon+1) != 0 {
				r.excludeUnknownProposals(s)
			}
		}
		if s.horizon == order.MaxTimestamp {
			r.abandonBacklog(s, stateAborted)
		}
	}
}

// decideStream evaluates the undecided proposals of s. Votes arrive in sequence order, so it stops at
// the first that is undecided only because votes are missing.
func (r *Replica) decideStream(s *stream) {
	for _, p := range s.getProposalsAfter(s.decided) {
		if p.state == stateUndecided {
			switch accepted := p.countVotes().accepted; {
			case r.isCommitted(p, accepted):
				if r.commitProposal(p); !s.hasWitnesses {
					s.committers = accepted
				}
			case p.rejected|s.findClosers(p.timestamp)&^accepted != 0 && s.isExcluded(s.getBlocks(p.sequence, p.timestamp, accepted)):
				r.resolveProposal(p, stateAborted)
				r.counters.Exclusions++
			case p.rejected == 0:
				return
			default:
				continue
			}
		}
		if max(s.decided, s.base)+1 == p.sequence {
			s.decided = p.sequence
		}
	}
}

func (r *Replica) isCommitted(p *proposal, accepted knowledge.SiteSet) bool {
	if accepted.Count() < r.getMajority() {
		return false
	}
	if p.needsTimeBoundsWitnesses && !r.areTimeBoundsWitnessed(p, accepted) {
		return false
	}
	if accepted == p.stream.committers {
		return true
	}
	acceptances := p.getAcceptances()
	return p.stream.role.Requirement.IsCommitted(&acceptances)
}

func (r *Replica) commitProposal(p *proposal) {
	r.markCommitted(p)
	if p.request != nil {
		p.request.committedAt = r.now.Monotonic
	}
	r.scheduler.OfferCandidate(p.getItem())
	if p.request != nil && !p.isPiece && p.countVotes().early != 0 { // Rule X4.
		r.scheduler.AwaitEarlyVotes(p.getItem())
	}
}

// excludeUnknownProposals raises the horizon of a late stream to the highest timestamp up to which the
// other replicas' closes exclude every proposal that this replica does not hold.
func (r *Replica) excludeUnknownProposals(s *stream) {
	var candidates []order.Timestamp
	s.epoch.buildMatrix(knowledge.NewFullSiteSet(r.siteCount), func(_ knowledge.Site, view *entry) bool {
		if view.closed[s.id] > s.horizon {
			candidates = append(candidates, view.closed[s.id])
		}
		return false
	})
	slices.Sort(candidates)
	excludedCount := sort.Search(len(candidates), func(index int) bool {
		return !s.isExcluded(s.getBlocks(unknownSequence, candidates[index], 0))
	})
	if excludedCount > 0 {
		s.horizon = candidates[excludedCount-1]
		r.counters.HorizonExclusions++
	}
}

// isClearedByEarlyVotes reports whether the early votes on p, with the stream closes, exclude every
// unknown proposal of p's epoch that conflicts with p and precedes it.
func (p *proposal) isClearedByEarlyVotes() bool {
	e, early := p.stream.epoch, p.countVotes().early
	for index := range e.streams {
		s := &e.streams[index]
		if s.horizon >= p.timestamp || early.Has(s.origin) {
			continue
		}
		blocks := e.buildMatrix(knowledge.NewFullSiteSet(len(e.logs)), func(subject knowledge.Site, view *entry) bool {
			return view.closed[s.id] >= p.timestamp || early.Has(subject) && view.voted[p.stream.id] >= p.sequence
		})
		if !e.configuration.Scheme.IsExcludedByEarlyVotes(s.role.Requirement, &blocks) { // A census sees p, and allows for this exclusion.
			return false
		}
	}
	return true
}
