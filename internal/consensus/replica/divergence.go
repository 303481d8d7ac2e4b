package replica

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/knowledge"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// This file halts replicas that are known to disagree (rule 16). That takes a fault outside the model, such as
// a wrong TrustDisk. A halted replica takes no data and answers no request, so each history stays on its disks.

// divergence is durable.
type divergence struct {
	// disputed[site] is an incarnation whose history contradicts this replica's, or zero.
	// At the replica's own site it is the incarnation that a chosen seal has contradicted.
	disputed [knowledge.MaxSites]IncarnationID
	// hasWrongRows is set once the store has differed from those of the other replicas at one position.
	hasWrongRows bool
}

func (f format) serializeDivergence(c *codec.Coder, coded *divergence) {
	serializeCounters(c, coded.disputed[:f.siteCount])
	codec.Bool(c, &coded.hasWrongRows)
}

func (d *divergence) getDisputedSites() (sites knowledge.SiteSet) {
	for site, incarnation := range d.disputed {
		if incarnation != 0 {
			sites = sites.With(knowledge.Site(site))
		}
	}
	return sites
}

// HaltForWrongRows halts this replica for as long as its log exists. The other replicas continue without it.
func (r *Replica) HaltForWrongRows() {
	r.divergence.hasWrongRows = true
	r.markMetadataChanged()
}

// haltForSeal halts this replica, and those that hear it, for as long as its log exists.
func (r *Replica) haltForSeal() {
	r.divergence.disputed[r.site] = r.identity.member.Incarnation
	r.markMetadataChanged()
}

// checkHistory compares a message with this replica's history, before anything of it is taken. A dispute ends
// only when the other site shows another incarnation, which is how an operator chooses a history.
func (r *Replica) checkHistory(from knowledge.Site, message *Message) {
	h, disputed := &message.header, &r.divergence.disputed[from]
	switch {
	case *disputed == h.member.Incarnation:
		return
	case h.divergence.disputed[r.site] == r.identity.member.Incarnation || r.isContradictedBy(message):
		*disputed = h.member.Incarnation
	case *disputed != 0:
		*disputed = 0
	default:
		return
	}
	r.markMetadataChanged()
}

func (r *Replica) isContradictedBy(message *Message) bool {
	if own := r.epochs.findDecision(message.header.latestEpoch); own.digest != 0 && own.digest != message.header.epochDigest {
		return true
	}
	return slices.ContainsFunc(message.seals, func(received seal) bool { return r.isContradictedBySeal(&received) })
}

func (r *Replica) isContradictedBySeal(received *seal) bool {
	if own := r.epochs.findDecision(received.epoch).seal; own != nil {
		return !own.isEqual(received)
	}
	e := r.epochs.getEpoch(received.epoch)
	if e == nil {
		return false
	}
	outcomes := r.findOutcomes(e.number)
	for index := range e.streams {
		if s := &e.streams[index]; s.isContradictedBy(received, &outcomes[index], r.findRecoveredSequence(s)) {
			return true
		}
	}
	return false
}

// isContradictedBy reports whether sealed reverses a decision on a proposal of s. outcomes cover
// proposals that were executed before the last start, or are discarded. acknowledged, unless it is zero, was committed too.
func (s *stream) isContradictedBy(sealed *seal, outcomes *streamOutcomes, acknowledged sequence) bool {
	isReversed := func(number sequence, timestamp order.Timestamp, state proposalState) bool {
		isCommitted, isDecided := sealed.getDecision(s.id, number, timestamp)
		wasCommitted := state == stateCommitted || state == stateExecuted || state == stateNoEffect || outcomes.provesExecution(number) || number == acknowledged
		return isDecided && (isCommitted && state == stateAborted || !isCommitted && wasCommitted)
	}
	for number, h := range s.getHeadersThrough(s.getCount()) {
		if isReversed(number, h.timestamp, h.state) {
			return true
		}
	}
	for number := sealed.streams[s.id].count + 1; number <= outcomes.count; number++ {
		if isReversed(number, 0, stateUndecided) {
			return true
		}
	}
	return acknowledged > s.getCount() && isReversed(acknowledged, 0, stateUndecided) // Only its delegate has logged it.
}

// findDisputingSites returns the sites that this replica or a peer that it hears has a dispute with.
func (r *Replica) findDisputingSites() knowledge.SiteSet {
	sites := r.divergence.getDisputedSites()
	for site := range r.links.heard.All() {
		sites |= r.peers[site].header.divergence.getDisputedSites()
	}
	return sites
}

func (r *Replica) isHalted() bool { return r.divergence.hasWrongRows || r.findDisputingSites() != 0 }
