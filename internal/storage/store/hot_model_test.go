package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The row count rises and falls, so that buckets split and merge, with and without an open snapshot.
func TestSnapshotsKeepBeforeImagesWhileBucketsSplitAndMerge(t *testing.T) {
	const keyCount, batchesPerPhase = 1500, 60
	disk, model, random := disktest.New(1), map[string]string{}, rand.New(rand.NewPCG(1, 1))
	s, _ := openIndexedStore(t, disk, defaultCacheBytes)
	snapshots, hot, maxBucketCount := map[Snapshot][]string{}, s.(*pebbleStore).current.hot, 0
	for batchIndex := range 6 * batchesPerPhase {
		writes := make([]Write, 200)
		for index := range writes {
			write := Write{Key: fmt.Sprintf("%c%018d", "kx"[random.IntN(2)], random.IntN(keyCount)), IsDeleted: random.IntN(50) > 0 == (batchIndex/batchesPerPhase%2 == 1)}
			if delete(model, write.Key); !write.IsDeleted {
				model[write.Key] = fmt.Sprintf("%0*d", 4+random.IntN(2)+random.IntN(500)/499*maxBucketBytes, batchIndex)
				write.Value = []byte(model[write.Key])
			}
			writes[index] = write
		}
		if s.Apply(SortWrites(writes), nil); batchIndex%4 == 3 {
			s.Flush()
		}
		maxBucketCount = max(maxBucketCount, len(hot.directory))
		switch batchIndex % 20 {
		case 0, 5:
			snapshots[s.NewSnapshot()] = listModelRows(model, "", "z")
		case 15:
			recovered, _ := openIndexedStore(t, flushAndClone(s, disk), defaultCacheBytes)
			snapshots[recovered.NewSnapshot()] = listModelRows(model, "", "z")
			testutil.RequireNoError(t, recovered.Close())
			for snapshot, expected := range snapshots {
				if !slices.Equal(listRows(snapshot, "", "z"), expected) {
					t.Fatalf("a snapshot differs from the model after batch %d", batchIndex)
				}
				snapshot.Close()
			}
			clear(snapshots)
		}
	}
	if bucketCount := len(hot.directory); maxBucketCount < keyCount/maxBucketRows || bucketCount >= maxBucketCount {
		t.Errorf("the bucket count went from %d to %d, expected splits and then merges", maxBucketCount, bucketCount)
	}
	testutil.RequireNoError(t, s.Close())
}

func flushAndClone(s Store, disk *disktest.Disk) *disktest.Disk {
	s.Flush()
	return disk.Clone(0)
}

func TestRowDeletedDuringItsIngestionStaysDeleted(t *testing.T) {
	s, _ := openIndexedStore(t, disktest.New(1), defaultCacheBytes)
	s.Apply([]Write{{Key: "k1"}, {Key: "p1"}, {Key: "x0"}, {Key: "x1"}}, nil)
	s.Apply([]Write{{Key: "x0", IsDeleted: true}}, nil) // finds a gap that includes x1
	f := s.(*pebbleStore).current.startFlush(moveAllRows)
	s.Apply([]Write{{Key: "k1", IsDeleted: true}, {Key: "p1", IsDeleted: true}, {Key: "x1", IsDeleted: true}}, nil)
	testutil.RequireNoError(t, f.writeFiles())
	if keys := listKeys(s, nil, nil); len(keys) > 0 {
		t.Fatalf("the deleted rows %q exist", keys)
	}
}

func TestIndexRowOfStreamedBatchCanBeDeleted(t *testing.T) {
	s, _ := openIndexedStore(t, disktest.New(1), defaultCacheBytes)
	s.Apply([]Write{{Key: "x0"}}, nil)
	s.Apply([]Write{{Key: "x0", IsDeleted: true}}, nil) // finds a gap that includes x1
	s.(*pebbleStore).ingestBatch([]Write{{Key: "x1"}}, nil, func(Write) []byte { return nil })
	s.Apply([]Write{{Key: "x1", IsDeleted: true}}, nil)
	if keys := listKeys(s, nil, nil); len(keys) > 0 {
		t.Fatalf("the deleted rows %q exist", keys)
	}
	testutil.RequireNoError(t, s.Close())
}

func TestChangeFileHasOneVersionOfALongRow(t *testing.T) {
	disk := disktest.New(1)
	s := openCachedStore(t, disk, testDirectory, nil)
	for extraBytes := range 10 {
		s.Apply([]Write{{Key: "k", Value: make([]byte, longRowBytes+1+extraBytes)}}, nil)
	}
	value, _ := openCachedStore(t, flushAndClone(s, disk), testDirectory, nil).Get("k")
	if byteCount := s.(*pebbleStore).current.changeFiles[0].byteCount; byteCount >= 2*longRowBytes || len(value) != longRowBytes+10 {
		t.Fatalf("the file has %d bytes and its value %d, expected one value of %d", byteCount, len(value), longRowBytes+10)
	}
}
