package store

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// keyPrefix is the 16 bytes after the rowPrefix of a Pebble key, padded with zeros. It decides almost every comparison.
type keyPrefix struct{ high, low uint64 }

// lastPrefix is that of headerKey and of an exhausted cursor.
var lastPrefix = keyPrefix{math.MaxUint64, math.MaxUint64}

func loadPrefix(key []byte) keyPrefix {
	if len(key) == 0 || key[0] != rowPrefix {
		return lastPrefix
	}
	var padded [16]byte
	if key = key[1:]; len(key) < len(padded) {
		copy(padded[:], key)
		key = padded[:]
	}
	return keyPrefix{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:])}
}

type runCursor struct {
	prefix keyPrefix
	run    *run
	index  int
}

// getKey returns nil if the cursor is exhausted.
func (c *runCursor) getKey() []byte {
	if c.index == c.run.getRowCount() {
		return nil
	}
	return c.run.getKey(c.index)
}

// moveTo also prefetches the following row, since the processor does not track that many sequential streams.
func (c *runCursor) moveTo(index int) {
	c.index = index
	c.prefix = loadPrefix(c.getKey())
	if rows := c.run.rows; index+2 < len(rows) {
		cacheline.PrefetchSlice(c.run.data[rows[index+1].keyOffset:rows[index+2].keyOffset])
		cacheline.Prefetch(&rows[min(index+6, len(rows)-1)])
	}
}

// runMerger is a loser tree that yields the newest version of each key of some runs, in order.
type runMerger struct {
	cursors []runCursor // oldest first
	// losers has the cursor that lost at each node. Cursor i is the leaf len(cursors)+i, and node 1 is the root.
	losers []int
	winner int
	// nextKey is the key that popRow returns next, or nil after the last.
	nextKey []byte
	// hasHiddenVersion means that an older run also had the last result of popRow.
	hasHiddenVersion bool
}

func newRunMerger(runs []*run, from []byte) *runMerger {
	m := &runMerger{cursors: make([]runCursor, len(runs)), losers: make([]int, len(runs))}
	for index, r := range runs {
		m.cursors[index].run = r
		m.cursors[index].moveTo(r.seekKey(from))
	}
	if len(runs) > 0 {
		m.winner = m.buildSubtree(1)
		m.nextKey = m.cursors[m.winner].getKey()
	}
	return m
}

// buildSubtree returns the winner of the subtree at node.
func (m *runMerger) buildSubtree(node int) int {
	if node >= len(m.cursors) {
		return node - len(m.cursors)
	}
	winner, loser := m.buildSubtree(2*node), m.buildSubtree(2*node+1)
	if m.isBefore(loser, winner) {
		winner, loser = loser, winner
	}
	m.losers[node] = loser
	return winner
}

// isBefore orders two cursors by their whole keys, and the newer first.
func (m *runMerger) isBefore(first, second int) bool {
	firstKey, secondKey := m.cursors[first].getKey(), m.cursors[second].getKey()
	if firstKey == nil || secondKey == nil {
		return secondKey == nil
	}
	comparison := bytes.Compare(firstKey, secondKey)
	return comparison < 0 || comparison == 0 && first > second
}

// advanceWinner moves the winning cursor and replays its matches. A match swaps without a branch, which would be unpredictable.
func (m *runMerger) advanceWinner() {
	cursors, winner := m.cursors, m.winner
	cursors[winner].moveTo(cursors[winner].index + 1)
	for node := (len(cursors) + winner) >> 1; node > 0; node >>= 1 {
		loser := m.losers[node]
		loserPrefix, winnerPrefix := cursors[loser].prefix, cursors[winner].prefix
		_, borrow := bits.Sub64(loserPrefix.low, winnerPrefix.low, 0)
		_, borrow = bits.Sub64(loserPrefix.high, winnerPrefix.high, borrow)
		if (loserPrefix.high^winnerPrefix.high)|(loserPrefix.low^winnerPrefix.low) == 0 && m.isBefore(loser, winner) {
			borrow = 1
		}
		swap := (loser ^ winner) & -int(borrow)
		m.losers[node], winner = loser^swap, winner^swap
	}
	m.winner, m.nextKey = winner, cursors[winner].getKey()
}

// hasKeyBelow reports whether the next key is less than limit.
func (m *runMerger) hasKeyBelow(limit []byte) bool {
	return m.nextKey != nil && bytes.Compare(m.nextKey, limit) < 0
}

// popRow removes nextKey, which must not be nil.
func (m *runMerger) popRow() (key, value []byte, exists bool) {
	key, cursor := m.nextKey, m.cursors[m.winner]
	value, exists = cursor.run.getValue(cursor.index)
	m.hasHiddenVersion = false
	for m.advanceWinner(); m.cursors[m.winner].prefix == cursor.prefix && bytes.Equal(m.nextKey, key); {
		m.hasHiddenVersion = true
		m.advanceWinner()
	}
	return key, value, exists
}
