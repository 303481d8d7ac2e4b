package backup

import (
	"bytes"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// counterPlan makes the refunds of an import independent of the time between its writes, so that the sweep can run
// meanwhile. A counter is written before the keys that refund to it, and a chunk names the deadlines of its
// counters. The zero value writes all keys with refunds in pass 1.
type counterPlan struct {
	// deadlines has the source's counters that expire.
	deadlines map[string]int64
	// heights has the source's counters with refunds of their own. Each is higher than the keys that refund to it,
	// except in a cycle. Any other key with refunds has height 0.
	heights   map[string]int
	maxHeight int
	// keyCounts counts the elements of heights by the first slot of their part, and then by height.
	keyCounts map[uint16]map[int]int64
}

func newCounterPlan() counterPlan {
	return counterPlan{deadlines: map[string]int64{}, heights: map[string]int{}, keyCounts: map[uint16]map[int]int64{}}
}

// assignHeights consumes refunds, which has the refunds of each counter of a part that has any.
func (p *counterPlan) assignHeights(firstSlot uint16, refunds map[string][]rowformat.Refund) {
	sourceCounts := map[string]int{}
	for _, listed := range refunds {
		for _, refund := range listed {
			sourceCounts[string(refund.Counter)]++
		}
	}
	p.keyCounts[firstSlot] = map[int]int64{}
	level := slices.DeleteFunc(slices.Collect(maps.Keys(refunds)), func(name string) bool { return sourceCounts[name] > 0 })
	for height := 1; len(refunds) > 0; height++ {
		if len(level) == 0 { // Only cycles and their counters remain.
			level = slices.Collect(maps.Keys(refunds))
		}
		var next []string
		for _, name := range level {
			for _, refund := range refunds[name] {
				if sourceCounts[string(refund.Counter)]--; sourceCounts[string(refund.Counter)] == 0 {
					next = append(next, string(refund.Counter))
				}
			}
			p.heights[name] = height
			delete(refunds, name)
		}
		p.keyCounts[firstSlot][height], p.maxHeight = int64(len(level)), max(p.maxHeight, height)
		level = slices.DeleteFunc(next, func(name string) bool { return refunds[name] == nil })
	}
}

func (p *counterPlan) getLastPass() int { return 1 + p.maxHeight }

func (p *counterPlan) selectPass(row rowformat.Row) int {
	if !row.HasRefunds() {
		return 0
	}
	return p.getLastPass() - p.heights[string(row.GetKeyName())]
}

// countPassKeys returns the number of keys of a part that belong to pass.
func (p *counterPlan) countPassKeys(listed part, pass int) int64 {
	if pass == 0 {
		return listed.KeyCount - listed.RefundCount
	}
	if pass < p.getLastPass() {
		return p.keyCounts[listed.FirstSlot][p.getLastPass()-pass]
	}
	keyCount := listed.RefundCount
	for _, count := range p.keyCounts[listed.FirstSlot] {
		keyCount -= count
	}
	return keyCount
}

// appendDeadlines appends the deadlines of those counters of row, which must be valid, that belong to an earlier pass.
func (p *counterPlan) appendDeadlines(deadlines []command.CounterDeadline, row rowformat.Row) []command.CounterDeadline {
	if len(p.deadlines) == 0 || !row.HasRefunds() {
		return deadlines
	}
	key, _ := row.DecodeKey()
	for _, refund := range key.Refunds {
		height, hasHeight := p.heights[string(refund.Counter)]
		if deadline, isExpiring := p.deadlines[string(refund.Counter)]; isExpiring && (!hasHeight || height > p.heights[string(key.Name)]) {
			deadlines = append(deadlines, command.CounterDeadline{Counter: bytes.Clone(refund.Counter), DeadlineMilliseconds: deadline})
		}
	}
	return deadlines
}

// sortCounterDeadlines also removes duplicates.
func sortCounterDeadlines(deadlines []command.CounterDeadline) []command.CounterDeadline {
	slices.SortFunc(deadlines, func(a, b command.CounterDeadline) int { return bytes.Compare(a.Counter, b.Counter) })
	return slices.CompactFunc(deadlines, func(a, b command.CounterDeadline) bool { return bytes.Equal(a.Counter, b.Counter) })
}
