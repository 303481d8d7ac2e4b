package scheduler

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// An early vote on a proposal closes its keys: the replica then rejects every earlier proposal on them.

// GetClose returns this replica's highest close among keys. Key closes are forgotten once they are
// stable, so the stable position closes every key.
func (s *Scheduler[P]) GetClose(keys []order.KeyHash, stable order.Position) order.Position {
	highest := stable
	if !stable.IsBefore(s.highestClose) {
		return highest
	}
	if order.IsSlotWide(keys) {
		return s.highestClose
	}
	for _, hash := range keys {
		if state := s.states.Find(uint64(hash), nil); state != nil && highest.IsBefore(state.closed) {
			highest = state.closed
		}
	}
	return highest
}

// CloseKeys records an early vote on the pending proposal p.
func (s *Scheduler[P]) CloseKeys(p Item) {
	if s.highestClose.IsBefore(p.Position) {
		s.highestClose = p.Position
	}
	for _, state := range p.keyStates {
		state.closed = p.Position
	}
}

// IsContended reports whether one of the keys of the pending proposal p had a conflict recently, or may have one with a slot-wide proposal.
func (s *Scheduler[P]) IsContended(p *Entry, keys []order.KeyHash, now time.Duration) bool {
	return order.IsSlotWide(keys) || now < s.slots.contendedUntil || slices.ContainsFunc(p.keyStates, func(state *keyState) bool { return now < state.contendedUntil })
}

// DropLingeringStates forgets the keys whose close is stable and whose contention has ended.
func (s *Scheduler[P]) DropLingeringStates(stable order.Position, now time.Duration) {
	s.lingering = slices.DeleteFunc(s.lingering, func(state *keyState) bool {
		if len(state.queue) == 0 {
			if stable.IsBefore(state.closed) || now < state.contendedUntil {
				return false
			}
			s.dropState(state)
		}
		state.isLingering = false
		return true
	})
}
