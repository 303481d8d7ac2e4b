package replica

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

const (
	// maxPastDecisions bounds the discarded epochs whose decisions a replica keeps once every site has reached its truncation position.
	maxPastDecisions = 256
	// maxPastDecisionsForAbsentSite is that bound otherwise. Each log record with metadata has all of them.
	maxPastDecisionsForAbsentSite = 8192
)

// epochDigest distinguishes the configurations that different histories give one epoch number.
type epochDigest uint64

// decision is what was chosen for an epoch. It outlives the epoch, so that a replica which returns with
// another history is noticed before a snapshot replaces its data.
type decision struct {
	epoch  order.Epoch
	digest epochDigest
	seal   *seal
}

func (f format) serializeDecision(c *codec.Coder, coded *decision) {
	codec.Unsigned(c, &coded.epoch)
	codec.Fixed(c, &coded.digest)
	codec.Optional(c, &coded.seal, f.serializeSeal)
}

// computeDigest is part of the disk format.
func (c *Configuration) computeDigest() epochDigest {
	encoder := codec.NewEncoder(nil)
	codec.Slice(encoder, &c.Members, serializeMember)
	codec.Unsigned(encoder, &c.Scheme.Live)
	codec.Signed(encoder, &c.SwitchTime, 0)
	return epochDigest(xxhash.Sum64(encoder.GetBytes()))
}

func (e *epoch) getDecision() decision { return decision{e.number, e.digest, e.seal} }

// findDecision returns the zero decision for an epoch that is unknown or forgotten.
func (l *epochLog) findDecision(number order.Epoch) decision {
	if e := l.getEpoch(number); e != nil {
		return e.getDecision()
	}
	index, isFound := slices.BinarySearchFunc(l.pastDecisions, number, func(d decision, number order.Epoch) int { return cmp.Compare(d.epoch, number) })
	if !isFound {
		return decision{}
	}
	return l.pastDecisions[index]
}

func (l *epochLog) addPastDecision(discarded *epoch) {
	l.pastDecisions = append(l.pastDecisions[max(len(l.pastDecisions)+1-maxPastDecisionsForAbsentSite, 0):], discarded.getDecision())
}

// trimPastDecisions has no effect while a site is below the truncation position, or has not been heard since the start.
func (r *Replica) trimPastDecisions() {
	for site := range r.getOtherSites().All() {
		if r.peers[site].header.stable.IsBefore(r.positions.truncationPosition) {
			return
		}
	}
	r.epochs.pastDecisions = r.epochs.pastDecisions[max(len(r.epochs.pastDecisions)-maxPastDecisions, 0):]
}

// collectSeals returns the known seals of the epochs that the sender of h retains.
func (l *epochLog) collectSeals(h *header) (seals []seal) {
	for offset := range order.Epoch(maxPastDecisions) {
		number := h.truncationPosition.Epoch + offset
		if number > h.latestEpoch {
			break
		}
		if chosen := l.findDecision(number).seal; chosen != nil {
			seals = append(seals, *chosen)
		}
	}
	return seals
}
