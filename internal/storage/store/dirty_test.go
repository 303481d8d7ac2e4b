package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Long values and small caches move a key between the dirty rows and the buckets, and each restart draws another cache size.
func TestDirtyRowsMatchMapAcrossSnapshotsFlushesAndCrashes(t *testing.T) {
	disk, model, random := disktest.New(1), map[string]string{}, rand.New(rand.NewPCG(1, 1))
	drawKey := func() string { return fmt.Sprint("k", random.IntN(1<<random.IntN(8))) }
	for round := range 60 {
		s, _ := openIndexedStore(t, disk, []int64{1, 4 << 10, 64 << 10, defaultCacheBytes}[random.IntN(4)])
		snapshots := map[Snapshot][]string{}
		var flushes sync.WaitGroup
		for batchIndex := range 1 + random.IntN(120) {
			if batchIndex%23 == 0 {
				snapshots[s.NewSnapshot()] = listModelRows(model, "", "z")
			}
			writes := make([]Write, 6)
			for index := range writes {
				write := Write{Key: drawKey(), IsDeleted: random.IntN(5) < 2}
				if delete(model, write.Key); !write.IsDeleted {
					model[write.Key] = fmt.Sprintf("%0*d", []int{6, 6, 30, 2 * longRowBytes}[random.IntN(4)], 1000*round+batchIndex)
					write.Value = []byte(model[write.Key])
				}
				writes[index] = write
			}
			if s.Apply(SortWrites(writes), nil); batchIndex%3 == 0 {
				flushes.Wait()
				flushes.Go(func() { s.Flush() })
			}
			from, to := drawKey(), drawKey()
			s.GetMany([]string{from}, func(_ int, value []byte, _ bool) bool {
				if single, _ := s.Get(from); string(value) != model[from] || string(single) != model[from] || !slices.Equal(listRows(s, from, to), listModelRows(model, from, to)) {
					t.Fatalf("after batch %d of round %d, %s or the scan to %s differs from the model", batchIndex, round, from, to)
				}
				return true
			})
		}
		flushes.Wait()
		disk = flushAndClone(s, disk)
		if round%2 == 0 {
			installEmptySnapshot(t, s)
		}
		testutil.RequireNoError(t, s.Close())
		for snapshot, expected := range snapshots {
			if !slices.Equal(listRows(snapshot, "", "z"), expected) {
				t.Fatalf("a snapshot of round %d differs from the model", round)
			}
			snapshot.Close()
		}
	}
}

// The first restart replays the long version into a bucket. If that reached Pebble, the last file's isInsertion would be wrong.
func TestRowReplayedInASmallerCacheStaysDeleted(t *testing.T) {
	disk := disktest.New(1)
	s, _ := openIndexedStore(t, disk, defaultCacheBytes)
	applyFile := func(key string, valueSize int) {
		s.Apply([]Write{{Key: key, Value: make([]byte, valueSize)}}, nil)
		s.Flush()
	}
	applyFile("k1", longRowBytes/2)
	for range maxChangeFileCount - 2 {
		applyFile("k2", 1)
	}
	applyFile("k1", 1)
	for _, cacheBytes := range []int64{4 << 10, defaultCacheBytes} {
		disk = disk.Clone(0)
		testutil.RequireNoError(t, s.Close())
		s, _ = openIndexedStore(t, disk, cacheBytes)
		applyFile("k2", 1)
	}
	s.Apply([]Write{{Key: "k1", IsDeleted: true}}, nil)
	if keys := listKeys(s, nil, nil); !slices.Equal(keys, []string{"k2"}) {
		t.Errorf("the keys are %q, expected only k2", keys)
	}
	testutil.RequireNoError(t, s.Close())
}

// The long value is evicted at once, and reaches its bucket only after the table has applied the other rows of the batch.
func TestReadDuringReplacementOfDirtyRowSeesOneOfItsVersions(t *testing.T) {
	s, _ := openIndexedStore(t, disktest.New(1), 1<<20)
	writes := []Write{{Key: "k", Value: make([]byte, 64<<10)}}
	for index := range 5000 {
		writes = append(writes, Write{Key: formatKey(index)})
	}
	for range 20 {
		s.Apply([]Write{{Key: "k"}}, nil)
		var writer sync.WaitGroup
		writer.Go(func() { s.Apply(writes, nil) })
		for value, exists := s.Get("k"); len(value) == 0; value, exists = s.Get("k") {
			if !exists {
				t.Fatal("the row is absent during its replacement")
			}
		}
		writer.Wait()
		s.Apply([]Write{{Key: "k", IsDeleted: true}}, nil)
		flushToPebble(s)
	}
	testutil.RequireNoError(t, s.Close())
}
