package store

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
)

const (
	// digitSize is the number of key bytes that one level of the sort orders.
	digitSize = 4
	// Groups below these sizes are sorted by comparing their digits, or their whole keys.
	minRadixSortCount, minDigitSortCount = 128, 6
)

// sortEntry packs a digit of a write's key above the write's index.
type sortEntry uint64

func (e sortEntry) getIndex() int    { return int(uint32(e)) }
func (e sortEntry) getDigit() uint32 { return uint32(e >> 32) }

// writeSorter is a most-significant-digit radix sort. It moves entries without pointers, and each write only once.
type writeSorter struct {
	writes           []Write
	entries, scratch []sortEntry
	hasRepeatedKey   bool
}

var writeSorters = sync.Pool{New: func() any { return new(writeSorter) }}

func compareKeys(a, b Write) int { return strings.Compare(a.Key, b.Key) }

// getSortedWrites returns writes if their keys ascend strictly, and otherwise a sorted copy.
func getSortedWrites(writes []Write) []Write {
	for index := 1; index < len(writes); index++ {
		if writes[index-1].Key >= writes[index].Key {
			return SortWrites(slices.Clone(writes))
		}
	}
	return writes
}

// SortWrites sorts writes by key in place, and returns them with only the last write of each key. That gets the IsInsertion of the first.
func SortWrites(writes []Write) []Write {
	s := writeSorters.Get().(*writeSorter)
	defer writeSorters.Put(s)
	s.writes, s.entries, s.scratch, s.hasRepeatedKey = writes, s.entries[:0], slices.Grow(s.scratch, len(writes)), false
	for index := range writes {
		s.entries = append(s.entries, sortEntry(index))
	}
	s.sortGroup(s.entries, 0)
	s.permuteWrites()
	if s.writes = nil; !s.hasRepeatedKey {
		return writes
	}
	distinct := writes[:0]
	for index := range writes {
		if index+1 == len(writes) || writes[index].Key != writes[index+1].Key {
			distinct = append(distinct, writes[index])
		} else {
			writes[index+1].IsInsertion = writes[index].IsInsertion
		}
	}
	clear(writes[len(distinct):])
	return distinct
}

// sortGroup sorts entries in index order whose keys, padded with zeros, are equal before offset.
func (s *writeSorter) sortGroup(group []sortEntry, offset int) {
	if len(group) < minDigitSortCount || !s.loadDigits(group, offset) {
		slices.SortFunc(group, s.compareEntries)
		return
	}
	if len(group) < minRadixSortCount {
		slices.Sort(group)
	} else if !slices.IsSorted(group) {
		sortByDigit(group, s.scratch[:len(group)])
	}
	for start, end := 0, 1; start < len(group); start, end = end, end+1 {
		for end < len(group) && group[end].getDigit() == group[start].getDigit() {
			end++
		}
		if end-start > 1 {
			s.sortGroup(group[start:end], offset+digitSize)
		}
	}
}

func (s *writeSorter) compareEntries(a, b sortEntry) int {
	if comparison := strings.Compare(s.writes[a.getIndex()].Key, s.writes[b.getIndex()].Key); comparison != 0 {
		return comparison
	}
	s.hasRepeatedKey = true
	return cmp.Compare(a.getIndex(), b.getIndex())
}

// loadDigits sets the digits to the key bytes at offset, and reports whether any key is longer than offset.
func (s *writeSorter) loadDigits(group []sortEntry, offset int) (hasBytes bool) {
	for position, entry := range group {
		var digit [digitSize]byte
		if key := s.writes[entry.getIndex()].Key; len(key) > offset {
			copy(digit[:], key[offset:])
			hasBytes = true
		}
		group[position] = sortEntry(binary.BigEndian.Uint32(digit[:]))<<32 | sortEntry(entry.getIndex())
	}
	return hasBytes
}

// sortByDigit is a stable counting sort of each byte. The even number of passes leaves the result in entries.
func sortByDigit(entries, scratch []sortEntry) {
	for shift := 32; shift < 64; shift += 8 {
		var positions [256]uint32
		for _, entry := range entries {
			positions[byte(entry>>shift)]++
		}
		var total uint32
		for value, count := range &positions {
			positions[value], total = total, total+count
		}
		for _, entry := range entries {
			scratch[positions[byte(entry>>shift)]] = entry
			positions[byte(entry>>shift)]++
		}
		entries, scratch = scratch, entries
	}
}

// permuteWrites moves each write to the position of its entry, one cycle of the permutation at a time.
func (s *writeSorter) permuteWrites() {
	for start := range s.entries {
		if s.entries[start].getIndex() == start {
			continue
		}
		first, target := s.writes[start], start
		for source := s.entries[target].getIndex(); source != start; target, source = source, s.entries[source].getIndex() {
			s.writes[target], s.entries[target] = s.writes[source], sortEntry(target)
		}
		s.writes[target], s.entries[target] = first, sortEntry(target)
	}
}
