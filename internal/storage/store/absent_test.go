package store

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The rows of these tests are four times the cache.
const evictingCacheBytes, evictingRowCount, evictingValueSize = 1 << 20, 20_000, 200

func formatEvictingKey(index int) string { return fmt.Sprintf("row-%06d", index) }

// requireOnlyStoredKeysUnknown expects the rows with an even index, most of them evicted. It allows one false positive.
func requireOnlyStoredKeysUnknown(t *testing.T, s Store, description string) {
	t.Helper()
	var unknownCounts [2]int
	for index := range 2 * evictingRowCount {
		if _, exists, isKnown := s.GetResident(nil, []byte(formatEvictingKey(index))); !isKnown {
			unknownCounts[index%2]++
		} else if exists != (index%2 == 0) {
			t.Fatalf("after %s, exists is %t for row %d", description, exists, index)
		}
	}
	if unknownCounts[0] < evictingRowCount/2 || unknownCounts[1] > 1 {
		t.Fatalf("after %s, %d stored and %d absent rows need the disk", description, unknownCounts[0], unknownCounts[1])
	}
}

func buildEvictingWrites(firstIndex, count int) (writes []Write) {
	for index := firstIndex; index < firstIndex+count; index++ {
		writes = append(writes, Write{Key: formatEvictingKey(2 * index), Value: make([]byte, evictingValueSize)})
	}
	return writes
}

// deletedKey matches the filter of an installed snapshot, so only a complete warm-up proves that it is absent.
const deletedKey = "deleted"

func waitUntilWarm(t *testing.T, s Store) {
	testutil.WaitUntil(t, "the warm-up ends", func() bool {
		_, _, isKnown := s.GetResident(nil, []byte(deletedKey))
		return isKnown
	})
}

func TestAbsentRowsNeedNoDiskAfterEvictionAndRestart(t *testing.T) {
	disk := disktest.New(1)
	s := openCachedStore(t, disk, testDirectory, NewCache(evictingCacheBytes))
	writes := buildEvictingWrites(0, evictingRowCount)
	s.Apply(writes, nil)
	requireOnlyStoredKeysUnknown(t, s, "the eviction")
	if count := s.GetStatistics().DiskReadCount; count > 1 {
		t.Fatalf("the insertions read %d rows from disk", count)
	}
	s.Flush()
	s = openCachedStore(t, disk.Clone(0), testDirectory, NewCache(evictingCacheBytes))
	waitUntilWarm(t, s)
	requireOnlyStoredKeysUnknown(t, s, "the restart")
	for index := range writes {
		writes[index].IsDeleted = true
	}
	if s.Apply(writes, nil); !s.IsResident() {
		t.Fatal("the store is not resident after the deletion of every row")
	}
}

func TestAbsentRowsNeedNoDiskFromTheInstallationOn(t *testing.T) {
	s := openCachedStore(t, disktest.New(1), testDirectory, NewCache(evictingCacheBytes))
	loader, err := s.NewLoader()
	testutil.RequireNoError(t, err)
	for _, write := range buildEvictingWrites(0, evictingRowCount-100) {
		testutil.RequireNoError(t, loader.Add([]byte(write.Key), write.Value))
	}
	changes := buildEvictingWrites(evictingRowCount-100, 100)
	testutil.RequireNoError(t, loader.AddChanges(changes))
	testutil.RequireNoError(t, loader.AddChanges([]Write{{Key: deletedKey}}))
	testutil.RequireNoError(t, loader.AddChanges([]Write{{Key: deletedKey, IsDeleted: true}}))
	testutil.RequireNoError(t, loader.Finish(nil))
	testutil.RequireNoError(t, loader.Install())
	if _, exists := s.Get(changes[0].Key); !exists { // the warm-up reaches it last
		t.Fatal("a row of the snapshot's changes is absent")
	}
	requireOnlyStoredKeysUnknown(t, s, "the installation")
	waitUntilWarm(t, s)
	requireOnlyStoredKeysUnknown(t, s, "the warm-up")
}

func TestIndexRowsTakeNoMemory(t *testing.T) {
	disk := disktest.New(1)
	for range 2 {
		s, _, err := Open(testDirectory, Options{FileSystem: disk, Cache: NewCache(evictingCacheBytes), IndexPrefix: 'r'})
		testutil.RequireNoError(t, err)
		s.Apply(append(buildEvictingWrites(0, evictingRowCount), Write{Key: "seat"}), nil)
		testutil.WaitUntil(t, "the store is resident", s.IsResident)
		_, hasIndexRow := s.Get(formatEvictingKey(0))
		if _, hasSeat, _ := s.GetResident(nil, []byte("seat")); !hasSeat || !hasIndexRow || len(listKeys(s, nil, nil)) != evictingRowCount+1 {
			t.Fatalf("rows are missing (hasSeat: %t, hasIndexRow: %t)", hasSeat, hasIndexRow)
		}
		testutil.RequireNoError(t, s.Close())
	}
}
