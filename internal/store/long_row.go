package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vurelia/onetrip/internal/command"
)

// A scan or a compaction holds the block of the next key of each sublevel, and a block has a whole value. A flush therefore isolates each row that is
// too long for eagerSublevels such blocks in a table of its own, behind a guard: a tombstone of an absent key, in a block of its own.
// An iterator waits at the guard, so it holds the versions of only one isolated row at a time.

// guardSuffix brings a guard close to the key of its row.
const guardSuffix = "\xff\xff\xff\xff\xff\xff\xff\xff"

// minPinnedLimitBytes is the lowest result of getPinnedLimit.
const minPinnedLimitBytes = 8 * command.MaxValueBytes

// getPinnedLimit returns the bytes of isolated rows that one iterator may hold.
func (c *Cache) getPinnedLimit() uint64 { return uint64(max(c.sizeBytes/4, minPinnedLimitBytes)) }

// getIsolatedLength returns the length of the shortest value that a flush isolates.
func (c *Cache) getIsolatedLength() int { return int(c.getPinnedLimit() / eagerSublevels) }

// buildGuardKey returns a key slightly below rowKey.
func buildGuardKey(rowKey []byte) []byte {
	guardKey := bytes.Clone(bytes.TrimRight(rowKey, "\x00"))
	guardKey[len(guardKey)-1]--
	return append(guardKey, guardSuffix...)
}

// canAddGuard reports whether a tombstone of guardKey deletes no row of the flush or of Pebble, and is in the span of rowKey.
func (f *flush) canAddGuard(guardKey, rowKey []byte) bool {
	g := f.generation
	boundaries := g.scheduler.spans.getBoundaries()
	if guardKey[0] != rowPrefix || bytes.Compare(guardKey, f.lastKey) <= 0 || findSpan(boundaries, guardKey) != findSpan(boundaries, rowKey) {
		return false
	}
	iterator, err := g.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	g.store.stopOnError(err)
	exists := iterator.SeekPrefixGE(guardKey)
	g.store.stopOnError(errors.Join(iterator.Error(), iterator.Close()))
	return !exists
}

func (f *flush) addIsolatedRow(key, value []byte, exists bool) error {
	err := f.closeTable()
	f.hasBlockPerKey = true
	defer func() { f.hasBlockPerKey = false }()
	if guardKey := buildGuardKey(key); err == nil && f.canAddGuard(guardKey, key) {
		err = f.addRow(guardKey, nil, false)
	}
	if err != nil {
		return err
	}
	return errors.Join(f.addRow(key, value, exists), f.closeTable())
}

// measureIsolatedRows returns the most bytes of the versions of one isolated row, and those of all, given the tables of level 0.
func (c *Cache) measureIsolatedRows(tables []pebble.SSTableInfo) (pinnedBytes, totalBytes uint64) {
	bytesByKey := map[string]uint64{}
	for index := range tables {
		size, firstKey, lastKey := tables[index].Size, tables[index].Smallest.UserKey, tables[index].Largest.UserKey
		if size >= uint64(c.getIsolatedLength()) && (bytes.Equal(firstKey, lastKey) || bytes.Equal(firstKey, buildGuardKey(lastKey))) {
			bytesByKey[string(lastKey)] += size
			pinnedBytes, totalBytes = max(pinnedBytes, bytesByKey[string(lastKey)]), totalBytes+size
		}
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
