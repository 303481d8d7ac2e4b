package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func countSublevels(s Store) int {
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	return g.countSublevels()
}

func flushVersions(s Store, count byte) {
	for version := range count {
		applyVersion(s, version, 40)
		s.Flush()
	}
}

// Each table overlaps only its neighbors, so level 0 has many sublevels but a depth of 2.
func TestDueCompactionRunsIfPebblePicksNone(t *testing.T) {
	s := openCachedStore(t, disktest.New(1), testDirectory, nil)
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	for index := range maxDeferredSublevels + 1 {
		writer := tableWriter{generation: g}
		for offset := range 2 {
			testutil.RequireNoError(t, writer.addRow(appendRowKey(nil, formatKey(index+offset)), nil, true))
		}
		testutil.RequireNoError(t, writer.ingestTables())
	}
	testutil.WaitUntil(t, "level 0 is empty", func() bool { return countSublevels(s) == 0 })
}

func TestCompactionIsDeferredUntilLevel0IsDeepOrRowsAreEvicted(t *testing.T) {
	s := openCachedStore(t, disktest.New(1), testDirectory, nil)
	flushVersions(s, maxDeferredSublevels) // the first goes to the last level
	if count := countSublevels(s); count != maxDeferredSublevels-1 {
		t.Fatalf("level 0 has %d sublevels, expected %d", count, maxDeferredSublevels-1)
	}
	flushVersions(s, 1)
	testutil.WaitUntil(t, "level 0 is empty", func() bool { return countSublevels(s) == 0 })
	s.Apply([]Write{{Key: "oversized", Value: make([]byte, 1<<20)}}, nil)
	flushVersions(s, 2*eagerSublevels)
	testutil.WaitUntil(t, "level 0 is below eagerSublevels", func() bool { return countSublevels(s) < eagerSublevels })
	if !hasVersion(readers["Scan"](s)[:rowCount], 2*eagerSublevels-1) {
		t.Fatal("the rows do not have the last version")
	}
}

// Under a steady load, each compaction lasts for several flushes.
func TestCompactionOfAllLevelsEndsUnderLoad(t *testing.T) {
	const flushesPerCompaction, maxCompactionCount = eagerSublevels / 4, 10
	disk := disktest.New(1)
	s := openCachedStore(t, disk, testDirectory, nil)
	flushVersions(s, flushesPerCompaction)
	var compactionCount atomic.Int64
	disk.SetHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, tableSuffix) && compactionCount.Add(1) < maxCompactionCount {
			flushVersions(s, flushesPerCompaction)
		}
		return nil
	})
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	g.scheduler.isReclaiming.Store(true)
	g.scheduler.reclaimGarbage(t.Context(), g)
	if count := compactionCount.Load(); count != 1 {
		t.Errorf("the rows were rewritten %d times, expected once", count)
	}
}

func TestSpansAreHalvedAsTheyGrowAndKeepTheirBoundaries(t *testing.T) {
	var spans spanSet
	for _, step := range []struct{ tableKeys, expectedEnds string }{{"ac", "--"}, {"abcd", "cc--"}, {"bcdefg", "cee---"}} {
		tables := make([]pebble.SSTableInfo, len(step.tableKeys))
		for index := range tables {
			tables[index].Smallest.UserKey, tables[index].Size = []byte{step.tableKeys[index]}, maxSpanBytes/3
		}
		spans.splitSpans(tables)
		var ends []byte
		for _, table := range tables {
			_, endKey, err := spans.getPolicy(table.Smallest.UserKey)
			testutil.RequireNoError(t, err)
			ends = append(ends, append(slices.Clone(endKey), '-')[0])
		}
		if string(ends) != step.expectedEnds {
			t.Fatalf("the spans of tables %s end at %s, expected %s", step.tableKeys, ends, step.expectedEnds)
		}
	}
}

func TestRestoredSpansCrossNoTable(t *testing.T) {
	levels := make([][]pebble.SSTableInfo, lastLevel+1)
	for level, keyRanges := range map[int][]string{0: {"ad", "ce", "hk"}, lastLevel: {"ab", "cd", "ef", "gh", "ij", "kl", "mn"}} {
		for _, keyRange := range keyRanges {
			var table pebble.SSTableInfo
			table.Smallest.UserKey, table.Largest.UserKey, table.Size = []byte(keyRange[:1]), []byte(keyRange[1:]), maxSpanBytes/2
			levels[level] = append(levels[level], table)
		}
	}
	var spans spanSet
	spans.restoreSpans(levels)
	if boundaries := string(slices.Concat(spans.getBoundaries()...)); boundaries != "gm" {
		t.Fatalf("the boundaries are %q, expected g and m", boundaries)
	}
}

const longValueCount, longValueBytes = 160, 1 << 20

// openStoreOfLongValues returns a store above minReclaimedBytes, and the deletions of all its rows.
func openStoreOfLongValues(t *testing.T) (Store, []Write) {
	s, _, err := Open(testDirectory, Options{FileSystem: vfs.NewMem()})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, s.Close()) })
	loader, err := s.NewLoader()
	testutil.RequireNoError(t, err)
	deletions, value := make([]Write, longValueCount), make([]byte, longValueBytes)
	for index := range deletions {
		deletions[index] = Write{Key: formatKey(index), IsDeleted: true}
		testutil.RequireNoError(t, loader.Add([]byte(formatKey(index)), value))
	}
	testutil.RequireNoError(t, loader.Finish(nil))
	testutil.RequireNoError(t, loader.Install())
	return s, deletions
}

func TestDeletedLongValuesReleaseTheirDiskSpace(t *testing.T) {
	s, deletions := openStoreOfLongValues(t)
	s.Apply(deletions[1:], nil)
	s.Flush()
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	testutil.WaitUntil(t, "the tables hold one value", func() bool {
		g.scheduler.requestCheck() // as a flush does
		return g.database.Metrics().Total().TablesSize < 2*longValueBytes
	})
	if keys := listKeys(s, nil, nil); !slices.Equal(keys, []string{formatKey(0)}) {
		t.Errorf("the store has the keys %q, expected only the first", keys)
	}
}

// waitForReclamation requests no check, since no flush may follow.
func waitForReclamation(t *testing.T, s Store) {
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	testutil.WaitUntil(t, "the tables hold no long value", func() bool { return g.database.Metrics().Total().TablesSize < longValueBytes })
}

// buildOverwrites returns writes of value to the rows of openStoreOfLongValues.
func buildOverwrites(value []byte) (writes []Write) {
	for index := range longValueCount {
		writes = append(writes, Write{Key: formatKey(index), Value: value})
	}
	return writes
}

func TestOverwrittenLongValuesReleaseTheirDiskSpace(t *testing.T) {
	s, _ := openStoreOfLongValues(t)
	s.Apply(buildOverwrites([]byte("short")), nil)
	s.Flush()
	waitForReclamation(t, s)
	if keys := listKeys(s, nil, nil); len(keys) != longValueCount {
		t.Errorf("the store has %d keys, expected %d", len(keys), longValueCount)
	}
}

func TestLongValuesDeletedAmongShortRowsReleaseTheirDiskSpace(t *testing.T) {
	s, writes := openStoreOfLongValues(t)
	for index := range 20 * longValueCount {
		writes = append(writes, Write{Key: formatKey(index) + ":short"})
	}
	s.Apply(writes, nil)
	s.Flush()
	waitForReclamation(t, s)
}

func TestClosedSnapshotReleasesTheDiskSpaceOfItsRows(t *testing.T) {
	s, _ := openStoreOfLongValues(t)
	snapshot := s.NewSnapshot()
	requireNoGarbageDebt(t, s, buildOverwrites([]byte("short")))
	snapshot.Close()
	waitForReclamation(t, s)
}

func TestValuesThatACompactionKeptForASnapshotReleaseTheirDiskSpace(t *testing.T) {
	s, _ := openStoreOfLongValues(t)
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	snapshot := s.NewSnapshot()
	endedPacing := make(chan struct{})
	close(endedPacing)
	g.scheduler.writePacer.stop = endedPacing
	requireNoGarbageDebt(t, s, buildOverwrites([]byte("short")))
	g.scheduler.isReclaiming.Store(true)
	g.scheduler.requestCheck()
	g.scheduler.reclaimGarbage(t.Context(), g)
	if size := g.database.Metrics().Total().TablesSize; size < longValueCount*longValueBytes || countSublevels(s) > 0 {
		t.Errorf("the tables have %d bytes and %d sublevels, expected every long value and no sublevel", size, countSublevels(s))
	}
	snapshot.Close()
	waitForReclamation(t, s)
	if keys := listKeys(s, nil, nil); len(keys) != longValueCount {
		t.Errorf("the store has %d keys, expected %d", len(keys), longValueCount)
	}
}

func TestOverwritesOfTheSameLengthAreNoGarbageDebt(t *testing.T) {
	s, _ := openStoreOfLongValues(t)
	requireNoGarbageDebt(t, s, buildOverwrites(make([]byte, longValueBytes)))
}

// requireNoGarbageDebt flushes deletions, and fails if they make a compaction due.
func requireNoGarbageDebt(t *testing.T, s Store, deletions []Write) {
	s.Apply(deletions, nil)
	s.Flush()
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	var tables []pebble.SSTableInfo
	testutil.WaitUntil(t, "every table has statistics", func() bool {
		tables = slices.Concat(g.scheduler.listTables(g.database)...)
		return !slices.ContainsFunc(tables, func(table pebble.SSTableInfo) bool { return table.TableStats.NumEntries == 0 })
	})
	if debt, count := g.scheduler.computeGarbageDebt(g.database, tables), g.database.Metrics().Compact.Count; debt >= 1 || count > 0 {
		t.Errorf("the debt is %.2f after %d compactions, expected less than 1 and no compaction", debt, count)
	}
}

func TestTombstonesOfShortLivedRowsDoNotRewriteLongValues(t *testing.T) {
	s, deletions := openStoreOfLongValues(t)
	for index := range deletions {
		deletions[index].Key += ":hold"
	}
	requireNoGarbageDebt(t, s, deletions)
}

func TestRowsThatASnapshotRetainsAreNotRewritten(t *testing.T) {
	s, deletions := openStoreOfLongValues(t)
	snapshot := s.NewSnapshot()
	defer snapshot.Close()
	requireNoGarbageDebt(t, s, deletions)
}
