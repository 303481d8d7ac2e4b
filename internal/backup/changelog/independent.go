package changelog

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/backup/changestream"
	"github.com/vurelia/onetrip/internal/backup/cut"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/changehistory"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// Early votes let a write be answered before one with a lower position is sent, if they do not conflict. So a restore to a time
// adds such writes to the prefix that ends before the latter (rule X22).

// IndependentProposals are above a prefix of each partition, in position order. None conflicts with an earlier one that is omitted.
type IndependentProposals map[slotmap.PartitionID][]changestream.Proposal

// FindIndependentProposals returns those whose Time is not after until. positions is the result of FindPositions for until.
// Batches that are appended later do not change the result.
func (l *Log) FindIndependentProposals(positions cut.Positions, until time.Time) (IndependentProposals, error) {
	found, limit := IndependentProposals{}, order.Timestamp(until.UnixNano())
	for id, frames := range l.frames {
		first, _ := slices.BinarySearchFunc(frames, positions[id].GetNext(), func(frame frameSummary, position order.Position) int { return frame.after.Compare(position) })
		omitted := omittedProposals{keys: map[order.KeyHash]bool{}, slotKeys: map[order.KeyHash]bool{}}
		// The ThroughTime of a batch is a lower bound of the times in later ones.
		for index := max(first-1, 0); index < len(frames) && !omitted.blocksAll && (index == 0 || frames[index-1].endTime <= limit); index++ {
			batch, _, err := l.readFrame(frames[index].offset)
			if err != nil {
				return nil, err
			}
			for _, p := range batch.Proposals {
				switch {
				case !positions[id].IsBefore(p.Position):
				case p.Time <= limit && omitted.isIndependent(p):
					found[id] = append(found[id], p)
				default:
					omitted.addProposal(p)
				}
			}
		}
	}
	return found, nil
}

// omittedProposals describes those that have changed a row, and that a restore lacks.
type omittedProposals struct {
	// keys are their declared ones, and slotKeys has the slot key of each of their slots.
	keys, slotKeys map[order.KeyHash]bool
	// lastPosition is the highest that early votes can clear while the first of them is unknown (rule 17). It is zero without one.
	lastPosition order.Position
	// blocksAll means that one has no AccessSet.
	blocksAll bool
}

func (o *omittedProposals) addProposal(p changestream.Proposal) {
	if len(p.Changes) == 0 {
		return
	}
	if o.lastPosition == (order.Position{}) {
		o.lastPosition = p.Position.AddGlobalDelay()
	}
	if o.blocksAll = o.blocksAll || p.Accesses == nil; o.blocksAll {
		return
	}
	for _, key := range p.Accesses.Keys {
		o.keys[key] = true
	}
	for _, slot := range p.Accesses.Slots {
		o.slotKeys[order.GetSlotKey(slot)] = true
	}
}

// isIndependent reports whether p may be applied without the omitted proposals. No piece or global proposal executes on early votes.
func (o *omittedProposals) isIndependent(p changestream.Proposal) bool {
	isInRange := o.lastPosition == (order.Position{}) || !o.lastPosition.IsBefore(p.Position)
	return isInRange && !o.blocksAll && p.Accesses != nil && len(p.Requirements) == 0 && !slices.Contains(p.Accesses.Keys, order.GlobalKey) && !o.hasConflict(p.Accesses)
}

func (o *omittedProposals) hasConflict(accesses *changehistory.AccessSet) bool {
	return slices.ContainsFunc(accesses.Keys, func(key order.KeyHash) bool { return o.keys[key] || o.slotKeys[key] }) ||
		slices.ContainsFunc(accesses.Slots, func(slot uint16) bool { return o.keys[order.GetSlotKey(slot)] })
}

// AddProposals appends proposals to the changes through the replay's positions. It must precede ScanRows.
func (r *Replay) AddProposals(proposals IndependentProposals) error {
	for id, list := range proposals {
		for _, p := range list {
			for index := range p.Changes {
				change := &p.Changes[index]
				err := rowformat.ValidateStorageKey(change.StorageKey)
				if err == nil && r.log.base.Slots.FindRun(change.GetSlot()).Owner == id {
					err = r.addChange(change)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}
