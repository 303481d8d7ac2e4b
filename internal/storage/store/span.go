package store

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// A span is split when its part of the last level exceeds both maxSpanBytes and 1/minSpanCount of that level.
	maxSpanBytes = 384 << 20
	minSpanCount = 8
)

// spanSet divides the key space into spans that no new table crosses. A compaction then merges the
// whole depth of level 0 in one span. Without spans, the tables of different flushes overlap in a
// chain, and a few of them pull in much of the last level. A small store has one span.
type spanSet struct {
	boundaries atomic.Pointer[[][]byte] // sorted Pebble keys
}

func (s *spanSet) getBoundaries() [][]byte {
	if boundaries := s.boundaries.Load(); boundaries != nil {
		return *boundaries
	}
	return nil
}

// findSpan returns the index of the span of key, which is also that of the span's end in boundaries.
func findSpan(boundaries [][]byte, key []byte) int {
	index, isBoundary := slices.BinarySearchFunc(boundaries, key, bytes.Compare)
	if isBoundary {
		return index + 1
	}
	return index
}

// getSpanEnd returns the first key after the span of key, or nil for the last span.
func (s *spanSet) getSpanEnd(key []byte) []byte {
	boundaries := s.getBoundaries()
	if index := findSpan(boundaries, key); index < len(boundaries) {
		return boundaries[index]
	}
	return nil
}

// getPolicy is Pebble's SpanPolicyFunc.
func (s *spanSet) getPolicy(startKey []byte) (policy pebble.SpanPolicy, endKey []byte, err error) {
	return policy, s.getSpanEnd(startKey), nil
}

// restoreSpans sets boundaries that no existing table crosses, given the tables of every level. Other
// boundaries would misalign the tables written before a restart with those written after it.
func (s *spanSet) restoreSpans(levels [][]pebble.SSTableInfo) {
	tables := slices.Concat(levels...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var boundaries [][]byte
	var largestKey []byte
	var spanBytes uint64
	minBytes := computeSpanLimit(levels[lastLevel]) / 2
	for index := range tables {
		table := &tables[index]
		if spanBytes >= minBytes && bytes.Compare(table.Smallest.UserKey, largestKey) > 0 {
			boundaries, spanBytes = append(boundaries, bytes.Clone(table.Smallest.UserKey)), 0
		}
		if spanBytes += table.Size; bytes.Compare(table.Largest.UserKey, largestKey) > 0 {
			largestKey = table.Largest.UserKey
		}
	}
	s.boundaries.Store(&boundaries)
}

func computeSpanLimit(lastLevelTables []pebble.SSTableInfo) (byteCount uint64) {
	return max(maxSpanBytes, sumTableBytes(lastLevelTables)/minSpanCount)
}

// splitSpans halves the large spans, given the tables of the last level in key order.
func (s *spanSet) splitSpans(tables []pebble.SSTableInfo) {
	previous, limitBytes := s.getBoundaries(), computeSpanLimit(tables)
	boundaries := slices.Clone(previous)
	for len(tables) > 0 {
		span, tableCount := findSpan(previous, tables[0].Smallest.UserKey), 1
		for tableCount < len(tables) && findSpan(previous, tables[tableCount].Smallest.UserKey) == span {
			tableCount++
		}
		boundaries, tables = appendMidpoints(boundaries, tables[:tableCount], limitBytes), tables[tableCount:]
	}
	slices.SortFunc(boundaries, bytes.Compare)
	s.boundaries.Store(&boundaries)
}

func appendMidpoints(boundaries [][]byte, tables []pebble.SSTableInfo, limitBytes uint64) [][]byte {
	if len(tables) < 2 || sumTableBytes(tables) <= limitBytes {
		return boundaries
	}
	lower, upper := tables[:len(tables)/2], tables[len(tables)/2:]
	boundaries = append(appendMidpoints(boundaries, lower, limitBytes), bytes.Clone(upper[0].Smallest.UserKey))
	return appendMidpoints(boundaries, upper, limitBytes)
}

func sumTableBytes(tables []pebble.SSTableInfo) (byteCount uint64) {
	for index := range tables {
		byteCount += tables[index].Size
	}
	return byteCount
}
