// Package commandtest provides an in-memory command.State for tests and simulations.
package commandtest

import (
	"slices"
)

// State is a command.State in a map. Its checkpoint is always its current content.
type State struct {
	// Rows maps storage keys to values.
	Rows     map[string][]byte
	KeyCount int64
}

// NewState returns an empty State.
func NewState() *State {
	return &State{Rows: map[string][]byte{}}
}

// Clone returns an independent copy.
func (s *State) Clone() *State {
	clone := *s
	clone.Rows = make(map[string][]byte, len(s.Rows))
	for storageKey, value := range s.Rows {
		clone.Rows[storageKey] = slices.Clone(value)
	}
	return &clone
}

// Get implements command.State.
func (s *State) Get(storageKey []byte) ([]byte, bool) {
	value, isPresent := s.Rows[string(storageKey)]
	return value, isPresent
}

// Set implements command.State.
func (s *State) Set(storageKey, value []byte) { s.Rows[string(storageKey)] = slices.Clone(value) }

// Delete implements command.State.
func (s *State) Delete(storageKey []byte) { delete(s.Rows, string(storageKey)) }

// AddKeyCount implements command.State.
func (s *State) AddKeyCount(delta int64) { s.KeyCount += delta }

// GetKeyCount implements command.State.
func (s *State) GetKeyCount() int64 { return s.KeyCount }

// Scan implements command.State.
func (s *State) Scan(from, to []byte, visit func(storageKey, value []byte) bool) {
	var storageKeys []string
	for storageKey := range s.Rows {
		if storageKey >= string(from) && storageKey < string(to) {
			storageKeys = append(storageKeys, storageKey)
		}
	}
	slices.Sort(storageKeys)
	for _, storageKey := range storageKeys {
		if !visit([]byte(storageKey), s.Rows[storageKey]) {
			return
		}
	}
}

// ScanBounded implements command.State. A map has no tombstones, so it never ends early.
func (s *State) ScanBounded(from, to []byte, _ int, visit func(storageKey, value []byte) bool) (nextKey []byte) {
	s.Scan(from, to, visit)
	return nil
}
