package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// largeValueSize makes the rowCount rows take 12 MiB, which is several steps of a warm-up.
const largeValueSize = 12 << 20 / rowCount

func openCachedStore(t *testing.T, disk *disktest.Disk, directory string, cache *Cache) Store {
	s, _, err := Open(directory, Options{FileSystem: disk, Cache: cache})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, s.Close()) })
	return s
}

// countKnownRows requires every answer of GetResident to equal that of the layers.
func countKnownRows(t *testing.T, s Store) (knownCount int) {
	t.Helper()
	for index := range rowCount {
		var expected []byte
		isExpected := false
		s.Scan([]byte(formatKey(index)), []byte(formatKey(index+1)), func(_, value []byte) bool {
			expected, isExpected = bytes.Clone(value), true
			return false
		})
		if value, exists, isKnown := s.GetResident(nil, []byte(formatKey(index))); isKnown {
			if knownCount++; exists != isExpected || !bytes.Equal(value, expected) {
				t.Fatalf("row %d is %.8q (exists: %t) in memory and %.8q (%t) in the layers", index, value, exists, expected, isExpected)
			}
		}
	}
	return knownCount
}

func buildLargeStore(t *testing.T) *disktest.Disk {
	disk := disktest.New(1)
	testutil.RequireNoError(t, runUntilFailure(disk, func(s Store, _ []byte) {
		applyVersion(s, 1, largeValueSize)
		s.Apply([]Write{{Key: formatKey(7), IsDeleted: true}}, nil)
	}))
	return disk
}

func TestOpenLoadsEveryRowThatFits(t *testing.T) {
	disk := buildLargeStore(t)
	for sizeBytes, expectsResident := range map[int64]bool{64 << 20: true, 8 << 20: false} {
		s := openCachedStore(t, disk.Clone(100), testDirectory, NewCache(sizeBytes))
		testutil.WaitUntil(t, "the warm-up ends", func() bool { return s.IsResident() == expectsResident })
		if knownCount := countKnownRows(t, s); knownCount == 0 || knownCount == rowCount != expectsResident {
			t.Fatalf("%d rows are known with a cache of %d bytes", knownCount, sizeBytes)
		}
	}
}

func TestFault04WarmUpReportsCorruptedRow(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := buildLargeStore(t)
	table := disk.ListFiles(t, generationPath, sortedrun.FilePrefix)[0]
	disk.FlipBit(t, table, largeValueSize/2)
	late := disk.Clone(100)
	for range 2 { // the failed Open unlocks the directory
		if _, _, err := Open(testDirectory, Options{FileSystem: disk}); !errors.Is(err, ErrDamaged) {
			t.Fatalf("Open returned %v, expected ErrDamaged", err)
		}
	}
	cache, failures := NewCache(64<<20), make(chan error, 2)
	cache.warmUpDeadline = time.Now()
	if _, _, err := Open(testDirectory, Options{FileSystem: late, Cache: cache, OnFailure: func(err error) { failures <- err }}); err != nil {
		failures <- err
	}
	if err := <-failures; !errors.Is(err, ErrDamaged) {
		t.Fatalf("the warm-up past its deadline failed with %v, expected ErrDamaged", err)
	}
}

func TestWritesDuringWarmUpAreNotLost(t *testing.T) {
	cache := NewCache(64 << 20)
	cache.warmUpDeadline = time.Now()
	s := openCachedStore(t, buildLargeStore(t), testDirectory, cache)
	for version := byte(2); !s.IsResident(); version++ {
		s.Apply([]Write{{Key: formatKey(rand.IntN(rowCount)), Value: []byte{version}, IsDeleted: version%3 == 0}}, nil)
		countKnownRows(t, s)
	}
	if knownCount := countKnownRows(t, s); knownCount != rowCount {
		t.Fatalf("%d rows are known, expected %d", knownCount, rowCount)
	}
}

func TestInstallReplacesTheResidentRows(t *testing.T) {
	s := openCachedStore(t, buildFlushedStore(t), testDirectory, nil)
	loader, err := s.NewLoader()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, loader.Add([]byte(formatKey(3)), []byte("installed")))
	testutil.RequireNoError(t, loader.Finish(nil))
	testutil.RequireNoError(t, loader.Install())
	countKnownRows(t, s)
	testutil.WaitUntil(t, "the store is resident", s.IsResident)
	if knownCount := countKnownRows(t, s); knownCount != rowCount {
		t.Fatalf("%d rows are known, expected %d", knownCount, rowCount)
	}
}

func TestGetManyCachesRowsButNeverStaleOnes(t *testing.T) {
	s := openCachedStore(t, buildLargeStore(t), testDirectory, NewCache(8<<20))
	key := formatKey(rowCount - 1) // the warm-up stopped before it
	s.GetMany([]string{key}, func(int, []byte, bool) bool {
		s.Apply([]Write{{Key: key, IsDeleted: true}}, nil)
		return true
	})
	countKnownRows(t, s)
	key = formatKey(rowCount - 2)
	_, wasCached, _ := s.GetResident(nil, []byte(key))
	s.GetMany([]string{key}, func(int, []byte, bool) bool { return true })
	if _, isCached, _ := s.GetResident(nil, []byte(key)); wasCached || !isCached {
		t.Fatalf("the row was cached before GetMany: %t, and after it: %t", wasCached, isCached)
	}
}

func TestStoresDivideTheCache(t *testing.T) {
	disk, cache := buildLargeStore(t), NewCache(18<<20)
	first := openCachedStore(t, disk, testDirectory, cache)
	testutil.WaitUntil(t, "the first store is resident", first.IsResident)
	var opening sync.WaitGroup
	for _, directory := range []string{"/node/second", "/node/third"} {
		opening.Go(func() { openCachedStore(t, disk, directory, cache) })
	}
	opening.Wait()
	testutil.WaitUntil(t, "the first store has evicted half of its rows", func() bool { return countKnownRows(t, first) < rowCount/2 })
	writeMutex := &first.(*fileStore).writeMutex // IsResident changes only at the end of the eviction.
	writeMutex.Lock()
	defer writeMutex.Unlock()
	if first.IsResident() {
		t.Fatal("the store is resident after an eviction")
	}
}

func TestStatisticsCountRowsAndFileIndexes(t *testing.T) {
	const sizeBytes = 1 << 30
	s := openCachedStore(t, disktest.New(1), testDirectory, NewCache(sizeBytes))
	applyVersion(s, 1, 1000)
	before := s.GetStatistics()
	if !before.IsResident || before.MemoryBytes < rowCount*1000 || before.MemoryLimitBytes != sizeBytes {
		t.Fatalf("before the flush, the statistics are %+v", before)
	}
	if s.Flush(); s.GetStatistics().MemoryBytes <= before.MemoryBytes {
		t.Fatalf("after the flush, the statistics are %+v", s.GetStatistics())
	}
}
