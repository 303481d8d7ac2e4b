package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"sync"
)

const (
	// digitSize is the number of key bytes that a sortEntry holds.
	digitSize = 8
	// A group of minBucketedCount entries is divided into buckets by up to maxBucketBits bits of their digits.
	minBucketedCount, maxBucketBits = 12, 10
)

type sortEntry struct {
	digit uint64
	index uint32 // of the write
	// isReplaced means that the next entry has the same key.
	isReplaced bool
}

// writeSorter is a stable most-significant-digit radix sort. It moves entries without pointers.
type writeSorter struct {
	writes           []Write // a copy
	entries, scratch []sortEntry
	bucketEnds       [1 << maxBucketBits]uint32
}

var writeSorters = sync.Pool{New: func() any { return new(writeSorter) }}

// getSortedWrites returns writes if their keys ascend strictly, and otherwise a sorted copy.
func getSortedWrites(writes []Write) []Write {
	for index := 1; index < len(writes); index++ {
		if writes[index-1].Key >= writes[index].Key {
			return SortWrites(slices.Clone(writes))
		}
	}
	return writes
}

// SkipWritesBelow returns those of the sorted writes whose key is at least from.
func SkipWritesBelow(writes []Write, from string) []Write {
	return writes[sort.Search(len(writes), func(index int) bool { return writes[index].Key >= from }):]
}

// SortWrites sorts writes by key in place, and returns them with only the last write of each key. That gets the IsInsertion of the first.
func SortWrites(writes []Write) []Write {
	s := writeSorters.Get().(*writeSorter)
	defer writeSorters.Put(s)
	s.writes, s.entries, s.scratch = append(s.writes[:0], writes...), s.entries[:0], slices.Grow(s.scratch, len(writes))
	for index := range writes {
		s.entries = append(s.entries, sortEntry{index: uint32(index)})
	}
	s.sortByKeys(s.entries, 0)
	distinct := writes[:0]
	for position, entry := range s.entries {
		if write := &s.writes[entry.index]; entry.isReplaced {
			s.writes[s.entries[position+1].index].IsInsertion = write.IsInsertion
		} else {
			distinct = append(distinct, *write)
		}
	}
	clear(writes[len(distinct):])
	clear(s.writes)
	return distinct
}

// sortByKeys sorts entries whose keys, padded with zeros, are equal before offset.
func (s *writeSorter) sortByKeys(group []sortEntry, offset int) {
	if offset > 0 && s.markRepeatedKeys(group) {
		return
	}
	hasBytes := false
	for position := range group {
		key := s.writes[group[position].index].GetKey()
		hasBytes = hasBytes || len(key) > offset
		if key = key[min(offset, len(key)):]; len(key) < digitSize {
			var padded [digitSize]byte
			copy(padded[:], key)
			key = padded[:]
		}
		group[position].digit, group[position].isReplaced = binary.BigEndian.Uint64(key), false
	}
	if hasBytes {
		s.sortByDigits(group, offset)
		return
	}
	slices.SortStableFunc(group, func(a, b sortEntry) int { return len(s.writes[a.index].Key) - len(s.writes[b.index].Key) })
	s.markRepeatedKeys(group)
}

// markRepeatedKeys sets isReplaced, and reports whether all keys are equal.
func (s *writeSorter) markRepeatedKeys(group []sortEntry) (areEqual bool) {
	areEqual = true
	for position := 1; position < len(group); position++ {
		previous := &group[position-1]
		previous.isReplaced = s.writes[previous.index].Key == s.writes[group[position].index].Key
		areEqual = areEqual && previous.isReplaced
	}
	return areEqual
}

// sortByDigits is sortByKeys for entries that have their digits at offset.
func (s *writeSorter) sortByDigits(group []sortEntry, offset int) {
	shift := 0
	if len(group) < minBucketedCount {
		sortByInsertion(group)
	} else {
		shift = s.distributeEntries(group)
	}
	for start, end := 0, 1; end < len(group); start, end = end, end+1 {
		for end < len(group) && (group[end].digit^group[start].digit)>>(shift&63) == 0 {
			end++
		}
		if end-start > 1 && shift > 0 {
			s.sortByDigits(group[start:end], offset)
		} else if end-start > 1 {
			s.sortByKeys(group[start:end], offset+digitSize)
		}
	}
}

func sortByInsertion(group []sortEntry) {
	for end, entry := range group {
		for ; end > 0 && group[end-1].digit > entry.digit; end-- {
			group[end] = group[end-1]
		}
		group[end] = entry
	}
}

// distributeEntries sorts group by the highest bits in which the digits differ, and returns the number of lower bits.
func (s *writeSorter) distributeEntries(group []sortEntry) (shift int) {
	var differingBits uint64
	for _, entry := range group {
		differingBits |= entry.digit ^ group[0].digit
	}
	if differingBits == 0 {
		return 0
	}
	bucketBits := min(bits.Len(uint(len(group))), maxBucketBits)
	shift = max(bits.Len64(differingBits)-bucketBits, 0)
	ends, scratch, mask := s.bucketEnds[:1<<bucketBits], s.scratch[:len(group)], uint64(1)<<bucketBits-1
	copy(scratch, group)
	clear(ends)
	for _, entry := range group {
		ends[entry.digit>>(shift&63)&mask]++
	}
	var total uint32
	for bucket, count := range ends {
		ends[bucket], total = total, total+count
	}
	for _, entry := range scratch {
		end := &ends[entry.digit>>(shift&63)&mask]
		group[*end] = entry
		*end++
	}
	return shift
}
