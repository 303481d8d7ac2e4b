package store

import (
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// openEvictedStore returns a store that caches nothing.
func openEvictedStore(t *testing.T, disk *disktest.Disk) Store {
	s, _, err := Open(testDirectory, Options{FileSystem: disk, Cache: newTestCache(t, 1), IndexPrefix: indexPrefix})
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

func TestIndexRowsDeletedBeforeTheirFlushLeaveNoTombstones(t *testing.T) {
	s := openEvictedStore(t, disktest.New(1))
	applyRange := func(first, end int, isDeleted bool) {
		var writes []Write
		for index := first; index < end; index++ {
			writes = append(writes, Write{Key: fmt.Sprintf("%c%06d", indexPrefix, index), IsDeleted: isDeleted})
		}
		s.Apply(writes, nil)
	}
	// The search for a gap must not pass the last of these rows, which is behind more tombstones than it examines.
	const flushedCount = 3 * tombstonesPerSearch
	applyRange(1, flushedCount, false)
	s.Flush()
	applyRange(1, flushedCount-1, true)
	s.Flush()
	for _, isDeleted := range []bool{false, true} {
		applyRange(0, 1, isDeleted)
		applyRange(flushedCount-1, flushedCount, isDeleted)
	}
	s.Flush()
	applyRange(flushedCount, 2*flushedCount, false)
	applyRange(flushedCount, 2*flushedCount, true)
	s.Flush()
	if keys := listKeys(s, nil, nil); len(keys) > 0 {
		t.Fatalf("the deleted rows %q exist", keys)
	}
	if nextKey := s.ScanBounded(fmt.Appendf(nil, "%c%06d", indexPrefix, flushedCount), nil, 2, nil); nextKey != nil {
		t.Fatalf("the store has tombstones near %q", nextKey)
	}
}

func TestPointReadSkipsTheTablesOfOtherKeys(t *testing.T) {
	const flushCount = 20
	disk := disktest.New(1)
	s := openEvictedStore(t, disk)
	s.Apply([]Write{{Key: "middle", Value: make([]byte, evictingValueSize)}}, nil)
	for range flushCount {
		s.Flush()
		s.Apply([]Write{{Key: "first"}, {Key: "ultimate"}}, nil)
	}
	s.Get("middle") // opens every table
	readCount := countTableReads(disk, "readRow")
	if value, _ := s.Get("middle"); len(value) != evictingValueSize || readCount.Load() == 0 || readCount.Load() >= flushCount/2 {
		t.Fatalf("Get returned %d bytes after %d reads of %d tables", len(value), readCount.Load(), flushCount)
	}
}

func TestWarmUpReadsLongValuesOfADeepLevel0AFewTimes(t *testing.T) {
	const flushCount = 20
	disk, value := disktest.New(1), make([]byte, warmUpStepBytes/4)
	s := openEvictedStore(t, disk)
	for index := range flushCount {
		s.Apply([]Write{{Key: formatKey(index), Value: value}, {Key: formatKey(flushCount + index), Value: value}}, nil)
		s.Flush()
	}
	disk = disk.Clone(0)
	readCount := countTableReads(disk, "readDataBlock")
	waitUntilWarm(t, openCachedStore(t, disk, testDirectory, nil))
	if count := readCount.Load(); count < 2*flushCount || count > 5*flushCount {
		t.Fatalf("the warm-up read %d blocks for %d rows", count, 2*flushCount)
	}
}

// countTableReads counts the later reads of tables by the named function.
func countTableReads(disk *disktest.Disk, functionName string) *atomic.Int64 {
	var readCount atomic.Int64
	disk.FailReads(func(operation errorfs.Op) bool {
		if strings.HasSuffix(operation.Path, tableSuffix) && strings.Contains(string(debug.Stack()), functionName) {
			readCount.Add(1)
		}
		return false
	})
	return &readCount
}
