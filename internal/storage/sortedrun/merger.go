package sortedrun

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// prefetchDistance is how many bytes ahead a cursor prefetches, since the processor does not track that many sequential streams.
const prefetchDistance = 64

// candidate is a cursor with the first 16 bytes of its key, padded with zeros. They decide almost every comparison.
type candidate struct {
	high, low   uint64
	cursorIndex uint64
}

// Merger yields the newest version of each key of some layers, in order. It must end with Close.
type Merger struct {
	// Row is valid from a successful call of Advance until the next call. Its ReplacedSize is that of the oldest version.
	Row Row

	cursors []cursor // oldest first
	// losers is a loser tree. Cursor i is the leaf len(cursors)+i, and node 1 is the root.
	losers      []candidate
	winner      candidate
	to          []byte
	valueBuffer []byte
	err         error
}

var mergerPool = sync.Pool{New: func() any { return new(Merger) }}

// NewMerger returns a Merger of the keys in [from, to), tombstones included. A nil to is unbounded.
func NewMerger(layers []*Layer, from, to []byte) *Merger {
	m := mergerPool.Get().(*Merger)
	m.to = to
	for _, l := range layers {
		start := l.clampKey(from)
		runs := l.skipRunsBelow(start)
		if len(runs) == 0 || m.isPastEnd(start) || m.isPastEnd(runs[0].getFirstKey()) {
			continue
		}
		var c cursor
		isFound, err := c.seekInBlock(runs, start)
		if err == nil && !isFound {
			err = c.advance()
		}
		if m.err = err; err != nil {
			return m
		}
		if c.isValid() && !m.isPastEnd(c.getKey()) {
			m.cursors = append(m.cursors, c)
		} else {
			c.releaseBuffers()
		}
	}
	if len(m.cursors) > 0 {
		m.losers = slices.Grow(m.losers, len(m.cursors))[:len(m.cursors)]
		m.winner = m.buildSubtree(1)
	}
	return m
}

// Close returns the error that ended the rows, if any.
func (m *Merger) Close() error {
	for index := range m.cursors {
		m.cursors[index].releaseBuffers()
	}
	clear(m.cursors)
	err := m.err
	*m = Merger{cursors: m.cursors[:0], losers: m.losers[:0]}
	mergerPool.Put(m)
	return err
}

func (m *Merger) isPastEnd(key []byte) bool { return m.to != nil && bytes.Compare(key, m.to) >= 0 }

func (m *Merger) loadCandidate(cursorIndex uint64) candidate {
	c := &m.cursors[cursorIndex]
	if !c.isValid() {
		return candidate{math.MaxUint64, math.MaxUint64, cursorIndex}
	}
	key := c.getKey()
	if len(key) < 16 {
		var padded [16]byte
		copy(padded[:], key)
		key = padded[:]
	}
	return candidate{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:]), cursorIndex}
}

// buildSubtree returns the winner of the subtree at node.
func (m *Merger) buildSubtree(node int) candidate {
	if node >= len(m.cursors) {
		return m.loadCandidate(uint64(node - len(m.cursors)))
	}
	winner, loser := m.buildSubtree(2*node), m.buildSubtree(2*node+1)
	if m.isBefore(loser.cursorIndex, winner.cursorIndex) {
		winner, loser = loser, winner
	}
	m.losers[node] = loser
	return winner
}

// isBefore orders two cursors by their whole keys, and the newer first.
func (m *Merger) isBefore(firstIndex, secondIndex uint64) bool {
	first, second := &m.cursors[firstIndex], &m.cursors[secondIndex]
	if !first.isValid() || !second.isValid() {
		return first.isValid()
	}
	comparison := bytes.Compare(first.getKey(), second.getKey())
	return comparison < 0 || comparison == 0 && firstIndex > secondIndex
}

// advanceWinner moves the winning cursor and replays its matches. A match swaps without a branch, which would be unpredictable.
func (m *Merger) advanceWinner() {
	c := &m.cursors[m.winner.cursorIndex]
	if !c.readNext() {
		if m.err = c.advance(); m.err != nil {
			return
		}
	}
	ahead := c.block[min(c.valueEnd+prefetchDistance, cap(c.block)):cap(c.block)]
	cacheline.PrefetchSlice(ahead[:min(prefetchDistance+1, len(ahead))])
	winner, losers := m.loadCandidate(m.winner.cursorIndex), m.losers
	for node := (uint64(len(losers)) + winner.cursorIndex) >> 1; node > 0; node >>= 1 {
		loser := losers[node]
		_, borrow := bits.Sub64(loser.low, winner.low, 0)
		_, borrow = bits.Sub64(loser.high, winner.high, borrow)
		high, low := loser.high^winner.high, loser.low^winner.low
		if high|low == 0 && m.isBefore(loser.cursorIndex, winner.cursorIndex) {
			borrow = 1
		}
		high, low, index := high&-borrow, low&-borrow, (loser.cursorIndex^winner.cursorIndex)&-borrow
		losers[node] = candidate{loser.high ^ high, loser.low ^ low, loser.cursorIndex ^ index}
		winner = candidate{winner.high ^ high, winner.low ^ low, winner.cursorIndex ^ index}
	}
	m.winner = winner
}

// Advance sets Row to the next row. It reports false after the last one, and after an error.
func (m *Merger) Advance() bool {
	if m.err != nil || len(m.cursors) == 0 {
		return false
	}
	newest := m.winner
	c := &m.cursors[newest.cursorIndex]
	if !c.isValid() || m.isPastEnd(c.getKey()) {
		return false
	}
	if c.loadRow(&m.Row); m.Row.isExternal {
		if m.err = c.runs[0].file.loadValue(&m.Row, &m.valueBuffer); m.err != nil {
			return false
		}
	}
	for m.advanceWinner(); m.err == nil && m.winner.high == newest.high && m.winner.low == newest.low; m.advanceWinner() {
		older := &m.cursors[m.winner.cursorIndex]
		if !older.isValid() || !bytes.Equal(older.getKey(), m.Row.Key) {
			break
		}
		m.Row.ReplacedSize = older.replacedSize
	}
	return m.err == nil
}
