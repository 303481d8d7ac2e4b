package rowtable

import (
	"bytes"
	"iter"
	"math/rand/v2"
)

// This file compares the table with its store. A scan of the store passes each row to MatchesRow, so only the rows that remain
// unmatched need a point read. A match that is lost, as in a split of a page, costs such a read and hides nothing.

const tagCount = 1 << tagBits

type slotSet [pageSlotCount / 64]uint64

func (s *slotSet) addSlot(slotIndex int) { s[slotIndex/64] |= 1 << (slotIndex % 64) }

func (s *slotSet) hasSlot(slotIndex int) bool {
	return s != nil && s[slotIndex/64]&(1<<(slotIndex%64)) != 0
}

func (s *slotSet) removeSlot(slotIndex int) {
	if s != nil {
		s[slotIndex/64] &^= 1 << (slotIndex % 64)
	}
}

// MatchesRow reports whether Get would return value and exists, or would not know key. It does not delay the row's eviction.
func (t *Table) MatchesRow(key, value []byte, exists bool) bool {
	s := newSearch(key)
	t.Readers.Lock()
	defer t.Readers.Unlock()
	_, r := t.findRow(&s)
	if r == nil {
		return !exists || !t.isKnownAbsentLocked(&s)
	}
	if !exists || !bytes.Equal(r.getValue(), value) {
		return false
	}
	p := t.index.getPage(s.tag)
	if p.matched == nil {
		p.matched = new(slotSet)
	}
	p.matched.addSlot(int(s.slotIndex))
	return true
}

// ResetMatches makes every row unmatched.
func (t *Table) ResetMatches() {
	for cursor := uint64(0); cursor < tagCount; {
		cursor = t.visitPage(cursor, func(p *page) { p.matched = nil })
	}
}

// ListUnmatchedKeys yields the keys of the rows that have not passed MatchesRow since ResetMatches. It starts at a random
// page, so that repeated calls that end early cover all of them.
func (t *Table) ListUnmatchedKeys() iter.Seq[[]byte] {
	return func(yield func(key []byte) bool) {
		start := t.visitPage(rand.Uint64N(tagCount), func(*page) {})
		for cursor := start; cursor < start+tagCount; {
			var keys [][]byte
			cursor = t.visitPage(cursor, func(p *page) {
				for slotIndex := range pageSlotCount {
					if s := p.getSlot(slotIndex); s != emptySlot && !p.matched.hasSlot(slotIndex) {
						keys = append(keys, bytes.Clone(t.getRow(s.getAddress()).getKey()))
					}
				}
			})
			for _, key := range keys {
				if !yield(key) {
					return
				}
			}
		}
	}
}

// visitPage calls visit, under the mutex, with the page of the tag cursor modulo tagCount. It returns the first cursor of the next page.
func (t *Table) visitPage(cursor uint64, visit func(*page)) (nextCursor uint64) {
	t.Readers.Lock()
	defer t.Readers.Unlock()
	p := t.index.getPage(tag(cursor % tagCount))
	visit(p)
	return (cursor | (tagCount>>p.depth - 1)) + 1
}
