package versiontable

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	prefixSize = 16
	// A radix sort takes up to maxDigitBits in each pass, and leaves groups of maxInsertionSortCount to an insertion sort.
	maxDigitBits, maxInsertionSortCount = 11, 24
	// changePrefetchDistance is how many changes ahead a pass prefetches their versions.
	changePrefetchDistance = 24
)

// prefix is the first prefixSize bytes of a key, padded with zeros, as big-endian numbers. Only keys with equal prefixes need a comparison.
type prefix [2]uint64

func getPrefix(key []byte) (p prefix) {
	p[0], p[1] = getPrefixWords(key)
	return p
}

func getPrefixWords(key []byte) (high, low uint64) {
	if len(key) < prefixSize {
		var padded [prefixSize]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])
}

func (p *prefix) isBefore(other *prefix) bool {
	return p[0] < other[0] || p[0] == other[0] && p[1] < other[1]
}

// change refers to an unflushed version.
type change struct {
	prefix  prefix
	address address
	// replacedSize is that of sortedrun.Row, or sortedrun.UnknownSize.
	replacedSize uint32
}

func (a *arena) getKey(c *change) []byte { return a.getVersion(c.address).getKey() }

// compareKey compares the key of c with key, whose prefix is given.
func (a *arena) compareKey(c *change, keyPrefix *prefix, key []byte) int {
	if order := cmp.Or(cmp.Compare(c.prefix[0], keyPrefix[0]), cmp.Compare(c.prefix[1], keyPrefix[1])); order != 0 {
		return order
	}
	return bytes.Compare(a.getKey(c), key)
}

// KeyRange is [From, To). A nil To is unbounded.
type KeyRange struct{ From, To []byte }

type prefixRange struct {
	KeyRange
	fromPrefix, toPrefix prefix
}

func newPrefixRange(keys KeyRange) prefixRange {
	return prefixRange{keys, getPrefix(keys.From), getPrefix(keys.To)}
}

func (r *prefixRange) containsChange(a *arena, c *change) bool {
	return a.compareKey(c, &r.fromPrefix, r.From) >= 0 && (r.To == nil || a.compareKey(c, &r.toPrefix, r.To) < 0)
}

// selectChanges returns the part of sorted changes that is in the range.
func (r *prefixRange) selectChanges(a *arena, changes []change) []change {
	start, _ := slices.BinarySearchFunc(changes, r, func(c change, r *prefixRange) int { return a.compareKey(&c, &r.fromPrefix, r.From) })
	if changes = changes[start:]; r.To == nil {
		return changes
	}
	end, _ := slices.BinarySearchFunc(changes, r, func(c change, r *prefixRange) int { return a.compareKey(&c, &r.toPrefix, r.To) })
	return changes[:end]
}

// sortChanges sorts changes, which are in execution order, by key. It returns them with only the last change of each key,
// which gets the replacedSize of the first. scratch must be at least as long as changes.
func (a *arena) sortChanges(changes, scratch []change) []change {
	sortByPrefix(changes, scratch)
	distinct, prefetchedCount := changes[:0], 1
	for start, end := 0, 1; start < len(changes); start, end = end, end+1 {
		for ; ; end++ {
			for ; prefetchedCount < min(end+2*changePrefetchDistance, len(changes)); prefetchedCount++ {
				if changes[prefetchedCount].prefix == changes[prefetchedCount-1].prefix {
					a.prefetchVersion(changes[prefetchedCount-1].address)
					a.prefetchVersion(changes[prefetchedCount].address)
				}
			}
			if end == len(changes) || changes[end].prefix != changes[start].prefix {
				break
			}
			if !bytes.Equal(a.getKey(&changes[end]), a.getKey(&changes[start])) {
				for end < len(changes) && changes[end].prefix == changes[start].prefix {
					end++
				}
				distinct, start = a.appendCollidingChanges(distinct, changes[start:end]), end
				break
			}
		}
		if start < end {
			distinct = append(distinct, mergeChanges(changes[start:end]))
		}
	}
	return distinct
}

// mergeChanges returns the effect of the changes of one key.
func mergeChanges(changes []change) change {
	last := &changes[len(changes)-1]
	return change{last.prefix, last.address, changes[0].replacedSize}
}

// appendCollidingChanges is sortChanges for a group with equal prefixes. distinct may end where the group starts.
func (a *arena) appendCollidingChanges(distinct, group []change) []change {
	slices.SortStableFunc(group, func(first, second change) int { return bytes.Compare(a.getKey(&first), a.getKey(&second)) })
	for start, end := 0, 1; start < len(group); start, end = end, end+1 {
		for end < len(group) && bytes.Equal(a.getKey(&group[end]), a.getKey(&group[start])) {
			end++
		}
		distinct = append(distinct, mergeChanges(group[start:end]))
	}
	return distinct
}

// sortByPrefix is a stable most-significant-digit radix sort. Each pass starts at the highest bit in which the prefixes differ.
func sortByPrefix(changes, scratch []change) {
	if len(changes) <= maxInsertionSortCount {
		for end := 1; end < len(changes); end++ {
			inserted, target := changes[end], end
			for ; target > 0 && inserted.prefix.isBefore(&changes[target-1].prefix); target-- {
				changes[target] = changes[target-1]
			}
			changes[target] = inserted
		}
		return
	}
	var highBits, lowBits uint64
	for index := range changes {
		highBits, lowBits = highBits|(changes[index].prefix[0]^changes[0].prefix[0]), lowBits|(changes[index].prefix[1]^changes[0].prefix[1])
	}
	word, differingBits := 0, highBits
	if highBits == 0 {
		if word, differingBits = 1, lowBits; lowBits == 0 {
			return
		}
	}
	digitBits := min(maxDigitBits, bits.Len(uint(len(changes)))-1)
	shift, mask := max(bits.Len64(differingBits)-digitBits, 0)&63, uint64(1)<<digitBits-1
	var endBuffer [1 << maxDigitBits]uint32
	ends, total := endBuffer[:mask+1], uint32(0)
	for index := range changes {
		ends[changes[index].prefix[word&1]>>shift&mask]++
	}
	for digit, count := range ends {
		ends[digit], total = total, total+count
	}
	for index := range changes {
		end := &ends[changes[index].prefix[word&1]>>shift&mask]
		scratch[*end] = changes[index]
		*end++
	}
	copy(changes, scratch)
	start := uint32(0)
	for _, end := range ends {
		if end-start > 1 {
			sortByPrefix(changes[start:end], scratch)
		}
		start = end
	}
}
