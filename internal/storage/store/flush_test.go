package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// openEvictedStore returns a store that caches nothing.
func openEvictedStore(t *testing.T, disk *disktest.Disk) Store {
	s, _, err := Open(testDirectory, Options{FileSystem: disk, Cache: NewCache(1), IndexPrefix: indexPrefix})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, s.Close()) })
	return s
}

func TestEvictedRowsAndIndexMatchMapAcrossFlushesAndRestarts(t *testing.T) {
	disk, model, random := disktest.New(1), map[string]string{}, rand.New(rand.NewPCG(1, 1))
	drawKey := func() string {
		if random.IntN(3) == 0 {
			return fmt.Sprintf("%c%d", indexPrefix, random.IntN(6))
		}
		return formatKey(random.IntN(rowCount))
	}
	s := openEvictedStore(t, disk)
	for batchIndex := range 700 {
		writes := make([]Write, 1+random.IntN(5))
		for index := range writes {
			write := Write{Key: drawKey(), Value: fmt.Append(nil, batchIndex), IsDeleted: random.IntN(2) == 0}
			_, isStored := model[write.Key]
			write.IsInsertion = !isStored && random.IntN(4) > 0
			if writes[index], model[write.Key] = write, string(write.Value); write.IsDeleted {
				delete(model, write.Key)
			}
		}
		if s.Apply(SortWrites(writes), nil); batchIndex%5 == 0 {
			s.Flush()
		}
		if batchIndex%250 == 0 {
			disk = disk.Clone(0)
			s = openEvictedStore(t, disk)
		}
		keys := slices.Sorted(slices.Values([]string{drawKey(), drawKey(), drawKey()}))
		s.GetMany(keys, func(index int, value []byte, _ bool) bool {
			if single, _ := s.Get(keys[index]); string(value) != model[keys[index]] || string(single) != model[keys[index]] {
				t.Errorf("after batch %d, %s is %q in GetMany and %q in Get; expected %q", batchIndex, keys[index], value, single, model[keys[index]])
			}
			return true
		})
		if actual, expected := listRows(s, "x", "y"), listModelRows(model, "x", "y"); !slices.Equal(actual, expected) {
			t.Fatalf("after batch %d, the index is %v; expected %v", batchIndex, actual, expected)
		}
	}
}

func TestRowsInsertedAndDeletedWithinAMergeLeaveNoTombstones(t *testing.T) {
	s, _, err := Open(testDirectory, Options{FileSystem: disktest.New(1), IndexPrefix: indexPrefix})
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, s.Close()) }()
	applyRows := func(name string, isDeleted bool) {
		s.Apply([]Write{{Key: name, IsDeleted: isDeleted}, {Key: string(indexPrefix) + name, IsDeleted: isDeleted, IsInsertion: !isDeleted}}, nil)
	}
	applyRows("old", false)
	s.Apply([]Write{{Key: "", Value: make([]byte, mergeFanIn*minLayerBytes)}}, nil) // keeps the oldest layer out of the merge
	s.Flush()
	for _, isDeleted := range []bool{true, false, true} {
		applyRows("old", isDeleted)
	}
	for index := range 2 * mergeFanIn {
		applyRows(fmt.Sprint("flushed", index/2), index%2 == 1)
		applyRows(fmt.Sprint("unflushed", index), false)
		applyRows(fmt.Sprint("unflushed", index), true)
		s.Flush()
	}
	for countFileLayers(t, s) > 2 {
		applyRows("old", true)
		s.Flush()
	}
	const tombstoneCount = 2
	if keys := listKeys(s, []byte{0}, nil); len(keys) > 0 {
		t.Fatalf("the deleted rows %q exist", keys)
	}
	if nextKey := s.ScanBounded([]byte{0}, nil, tombstoneCount, nil); nextKey != nil {
		t.Fatalf("the store has further tombstones from %q on", nextKey)
	}
}

func TestIndexRowThatABatchDeletesAndInsertsKeepsItsTombstone(t *testing.T) {
	s := openEvictedStore(t, disktest.New(1))
	insertion, deletion := Write{Key: string(indexPrefix), IsInsertion: true}, Write{Key: string(indexPrefix), IsDeleted: true}
	s.Apply([]Write{insertion}, nil)
	s.Flush()
	s.Apply(SortWrites([]Write{deletion, insertion}), nil)
	s.Apply([]Write{deletion}, nil)
	if s.Flush(); len(listKeys(s, nil, nil)) > 0 {
		t.Fatal("the deleted row exists")
	}
}

func TestPointReadSkipsTheLayersOfOtherKeys(t *testing.T) {
	disk := disktest.New(1)
	s := openEvictedStore(t, disk)
	s.Apply([]Write{{Key: "middle", Value: make([]byte, evictingValueSize)}}, nil)
	for range mergeFanIn - 1 {
		s.Flush()
		s.Apply([]Write{{Key: "first"}, {Key: "ultimate"}}, nil)
	}
	readCount := countReads(disk)
	if value, _ := s.Get("middle"); len(value) != evictingValueSize || readCount.Load() != 1 {
		t.Fatalf("Get returned %d bytes after %d reads, expected %d after 1", len(value), readCount.Load(), evictingValueSize)
	}
}

func TestReadsSkipOlderVersionsOfLongValue(t *testing.T) {
	disk := disktest.New(1)
	s, readCount := openEvictedStore(t, disk), countReads(disk)
	for layerCount := range int64(mergeFanIn - 1) {
		expected := bytes.Repeat([]byte{byte(layerCount)}, minUnflushedBytes/4)
		requireValue := func(expectedReadCount int64) {
			t.Helper()
			if actual, _ := s.Get("key"); !bytes.Equal(actual, expected) || readCount.Swap(0) != expectedReadCount {
				t.Fatalf("Get returned %.4x, expected %.4x after %d reads", actual, expected, expectedReadCount)
			}
		}
		s.Apply([]Write{{Key: "key", Value: expected}}, nil)
		requireValue(0)
		s.Flush()
		requireValue(2)
		if rows := listRows(s, "", "z"); !slices.Equal(rows, []string{"key=" + string(expected)}) || readCount.Swap(0) != layerCount+2 {
			t.Fatalf("a scan returned %.10q, expected %.4x after reading one value and a block of each layer", rows, expected)
		}
	}
}

// countReads counts the later reads of layers.
func countReads(disk *disktest.Disk) *atomic.Int64 {
	var readCount atomic.Int64
	disk.FailReads(func(operation errorfs.Op) bool {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return false
	})
	return &readCount
}
