package replica

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/order"
)

// maxPastDecisions bounds the discarded epochs whose decisions a replica keeps.
const maxPastDecisions = 256

// epochDigest distinguishes the configurations that different histories give one epoch number.
type epochDigest uint64

// decision is what was chosen for an epoch. It outlives the epoch, so that a replica which returns with
// another history is noticed before a snapshot replaces its data.
type decision struct {
	epoch  order.Epoch
	digest epochDigest
	seal   *seal
}

func (f format) codeDecision(c *codec.Coder, coded *decision) {
	codec.Unsigned(c, &coded.epoch)
	codec.Fixed(c, &coded.digest)
	codec.Optional(c, &coded.seal, f.codeSeal)
}

// computeDigest is part of the disk format.
func (c *Configuration) computeDigest() epochDigest {
	encoder := codec.NewEncoder(nil)
	codec.Slice(encoder, &c.Members, codeMember)
	codec.Unsigned(encoder, &c.Scheme.Live)
	codec.Signed(encoder, &c.SwitchTime, 0)
	return epochDigest(xxhash.Sum64(encoder.GetBytes()))
}

func (e *epoch) getDecision() decision { return decision{e.number, e.digest, e.seal} }

// findDecision returns the zero decision for an epoch that is unknown or forgotten.
func (r *Replica) findDecision(number order.Epoch) decision {
	if e := r.getEpoch(number); e != nil {
		return e.getDecision()
	}
	index, isFound := slices.BinarySearchFunc(r.pastDecisions, number, func(d decision, number order.Epoch) int { return cmp.Compare(d.epoch, number) })
	if !isFound {
		return decision{}
	}
	return r.pastDecisions[index]
}

func (r *Replica) addPastDecision(discarded *epoch) {
	r.pastDecisions = append(r.pastDecisions[max(len(r.pastDecisions)+1-maxPastDecisions, 0):], discarded.getDecision())
}

// collectSeals returns the known seals of the epochs that the sender of h retains.
func (r *Replica) collectSeals(h *header) (seals []seal) {
	for offset := range order.Epoch(maxPastDecisions) {
		number := h.floor.Epoch + offset
		if number > h.latestEpoch {
			break
		}
		if chosen := r.findDecision(number).seal; chosen != nil {
			seals = append(seals, *chosen)
		}
	}
	return seals
}
