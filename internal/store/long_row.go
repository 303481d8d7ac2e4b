package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vurelia/onetrip/internal/command"
)

// A scan or a compaction holds a block of each sublevel, and a block has a whole value. A flush therefore isolates each row
// that is too long for eagerSublevels such blocks in a table of its own. That table overlaps no other long row, and its size is that of its block.

// minPinnedLimitBytes is the lowest result of getPinnedLimit.
const minPinnedLimitBytes = 8 * command.MaxValueBytes

// getPinnedLimit returns the bytes of isolated rows that one iterator may hold.
func (c *Cache) getPinnedLimit() uint64 { return uint64(max(c.sizeBytes/4, minPinnedLimitBytes)) }

// getIsolatedLength returns the length of the shortest value that a flush isolates.
func (c *Cache) getIsolatedLength() int { return int(c.getPinnedLimit() / eagerSublevels) }

// sublevel has disjoint tables in key order.
type sublevel struct {
	tables      []*pebble.SSTableInfo
	pinnedBytes uint64 // the size of its largest isolated row
}

func (s *sublevel) searchTable(table *pebble.SSTableInfo) (index int, isOverlapped bool) {
	index, _ = slices.BinarySearchFunc(s.tables, table.Smallest.UserKey, func(other *pebble.SSTableInfo, key []byte) int {
		return bytes.Compare(other.Largest.UserKey, key)
	})
	return index, index < len(s.tables) && bytes.Compare(s.tables[index].Smallest.UserKey, table.Largest.UserKey) <= 0
}

// measureIsolatedRows returns the most bytes of isolated rows that an iterator holds, and those of all, given the tables
// of level 0, oldest first. Like Pebble, it assigns a table to the sublevel above the highest one that it overlaps.
func (c *Cache) measureIsolatedRows(tables []pebble.SSTableInfo) (pinnedBytes, totalBytes uint64) {
	var sublevels []sublevel
	for index := range tables {
		table, depth := &tables[index], len(sublevels)
		for ; depth > 0; depth-- {
			if _, isOverlapped := sublevels[depth-1].searchTable(table); isOverlapped {
				break
			}
		}
		if depth == len(sublevels) {
			sublevels = append(sublevels, sublevel{})
		}
		s := &sublevels[depth]
		insertionIndex, _ := s.searchTable(table)
		s.tables = slices.Insert(s.tables, insertionIndex, table)
		if table.Size >= uint64(c.getIsolatedLength()) && bytes.Equal(table.Smallest.UserKey, table.Largest.UserKey) {
			s.pinnedBytes, totalBytes = max(s.pinnedBytes, table.Size), totalBytes+table.Size
		}
	}
	for _, s := range sublevels {
		pinnedBytes += s.pinnedBytes
	}
	return pinnedBytes, totalBytes
}

// computeIsolationDebt reaches 1 at half of getPinnedLimit, and leaves a compaction almost unpaced before a flush has to wait.
// It also bounds the number of isolated rows in level 0, whose tables are given.
func (c *Cache) computeIsolationDebt(tables []pebble.SSTableInfo) compactionDebt {
	pinnedBytes, totalBytes := c.measureIsolatedRows(tables)
	ratio := 2 * compactionDebt(pinnedBytes) / compactionDebt(c.getPinnedLimit())
	return max(ratio*ratio, compactionDebt(totalBytes)/deferrableBytes)
}

// exceedsPinnedLimit reports whether a flush of runs must wait for a compaction, which is then due.
func (g *generation) exceedsPinnedLimit(runs []*run) bool {
	cache, longestBytes := g.store.options.Cache, 0
	for _, r := range runs {
		longestBytes = max(longestBytes, r.longestValueBytes)
	}
	if longestBytes < cache.getIsolatedLength() {
		return false
	}
	pinnedBytes, _ := cache.measureIsolatedRows(g.scheduler.listTables(g.database)[0])
	limitBytes := cache.getPinnedLimit()
	return pinnedBytes+min(2*uint64(longestBytes), limitBytes/2) > limitBytes // One more block is in the last level.
}
