package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// countFileLayers waits for the running merges.
func countFileLayers(t *testing.T, s Store) int { return len(waitForMerges(t, s)) }

func waitForMerges(t *testing.T, s Store) (fileLayers []*sortedrun.Layer) {
	t.Helper()
	g := s.(*fileStore).acquireCurrent()
	defer g.releaseReference()
	g.workers.Wait()
	return g.getView().getFileLayers()
}

// TestMergesAreProportionalToFlushes runs the policy on flushes of new rows, above a large oldest layer.
func TestMergesAreProportionalToFlushes(t *testing.T) {
	const flushCount, maxRewriteCount, maxLayerCount = 2000, 4, 40
	for _, meanBytes := range []int64{minLayerBytes, 5 << 20, 100 << 20} {
		sizes, random := []sortedrun.Sizes{{FileBytes: 3 << 30}}, rand.New(rand.NewPCG(1, 1))
		var mergedBytes int64
		for range flushCount {
			sizes = append(sizes, sortedrun.Sizes{FileBytes: random.Int64N(2 * meanBytes)})
			if start, _ := selectMerge(sizes, true); start < len(sizes) {
				for _, size := range sizes[start+1:] {
					sizes[start].FileBytes += size.FileBytes
				}
				sizes, mergedBytes = sizes[:start+1], mergedBytes+sizes[start].FileBytes
			}
			if len(sizes) > maxLayerCount {
				t.Fatalf("flushes of %d bytes leave %d layers, expected at most %d", meanBytes, len(sizes), maxLayerCount)
			}
		}
		if mergedBytes > maxRewriteCount*flushCount*meanBytes {
			t.Errorf("merges wrote %d bytes for %d flushes of %d", mergedBytes, flushCount, meanBytes)
		}
	}
}

const longValueCount, longValueBytes = 160, 1 << 20

// openStoreOfLongValues returns a store above minReclaimedBytes, and the deletions of all its rows.
func openStoreOfLongValues(t *testing.T, disk *disktest.Disk) (Store, []Write) {
	s := openCachedStore(t, disk, testDirectory, nil)
	loader, err := s.NewLoader()
	testutil.RequireNoError(t, err)
	deletions, value := make([]Write, longValueCount), make([]byte, longValueBytes)
	for index := range deletions {
		deletions[index] = Write{Key: formatKey(index), IsDeleted: true}
		testutil.RequireNoError(t, loader.Add([]byte(formatKey(index)), value))
	}
	testutil.RequireNoError(t, loader.AddChanges([]Write{{Key: deletedKey}}))
	testutil.RequireNoError(t, loader.AddChanges([]Write{{Key: deletedKey, IsDeleted: true}}))
	testutil.RequireNoError(t, errors.Join(loader.Finish(nil), loader.Install()))
	waitUntilWarm(t, s)
	return s, deletions
}

// measureFiles returns the size of the files of openStoreOfLongValues.
func measureFiles(t *testing.T, disk *disktest.Disk) (byteCount int64) {
	for _, path := range disk.ListFiles(t, testDirectory+"/"+generationNumber(2).getName(), "") {
		if information, err := disk.Stat(path); err == nil { // It may have been deleted meanwhile.
			byteCount += information.Size()
		}
	}
	return byteCount
}

// buildOverwrites returns writes of value to the rows of openStoreOfLongValues.
func buildOverwrites(value []byte) (writes []Write) {
	for index := range longValueCount {
		writes = append(writes, Write{Key: formatKey(index), Value: value})
	}
	return writes
}

func TestReplacedLongValuesReleaseTheirDiskSpace(t *testing.T) {
	var shortRows []Write
	for index := range 20 * longValueCount {
		shortRows = append(shortRows, Write{Key: formatKey(index) + ":short"})
	}
	for _, testCase := range []struct {
		deletionCount int
		writes        []Write
	}{{longValueCount, nil}, {0, buildOverwrites([]byte("short"))}, {longValueCount, shortRows}} {
		disk := disktest.New(1)
		s, deletions := openStoreOfLongValues(t, disk)
		s.Apply(append(deletions[:testCase.deletionCount], testCase.writes...), nil)
		s.Flush()
		testutil.WaitUntil(t, "the files hold no long value", func() bool { return measureFiles(t, disk) < longValueBytes })
		if keys := listKeys(s, nil, nil); len(keys) != len(testCase.writes) {
			t.Errorf("the store has %d keys, expected %d", len(keys), len(testCase.writes))
		}
	}
}

func TestSnapshotRetainsItsFilesUntilItIsClosed(t *testing.T) {
	disk := disktest.New(1)
	s, deletions := openStoreOfLongValues(t, disk)
	snapshot := s.NewSnapshot()
	s.Apply(deletions, nil)
	s.Flush()
	if layerCount, keys := countFileLayers(t, s), listKeys(snapshot, nil, nil); layerCount > 0 || len(keys) != longValueCount {
		t.Errorf("the store has %d layers and the snapshot %d keys, expected 0 and %d", layerCount, len(keys), longValueCount)
	}
	snapshot.Close()
	testutil.WaitUntil(t, "no file remains", func() bool { return measureFiles(t, disk) == 0 })
}

func TestShortLivedRowsDoNotRewriteLongValues(t *testing.T) {
	s, writes := openStoreOfLongValues(t, disktest.New(1))
	oldestLayer := waitForMerges(t, s)[0]
	for flushIndex := range 4 * mergeFanIn {
		for index := range writes {
			writes[index] = Write{Key: formatKey(index) + ":hold", IsDeleted: flushIndex%2 == 1}
		}
		s.Apply(writes, nil)
		s.Flush()
	}
	if layers := waitForMerges(t, s); layers[0] != oldestLayer || len(layers) > mergeFanIn {
		t.Errorf("the store has %d layers, and the oldest was rewritten: %t", len(layers), layers[0] != oldestLayer)
	}
}

// The merge has an output of three files, so most crashes leave a part of it before the rest of its inputs.
func TestFault01PowerLossAtEveryStepOfLargeMergeKeepsTheRows(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	disk := disktest.New(1)
	s, deletions := openStoreOfLongValues(t, disk)
	s.Apply(slices.DeleteFunc(deletions, func(write Write) bool { return write.Key[len(write.Key)-1]%2 == 0 && write.Key > formatKey(10) }), nil)
	expected, initialBytes := listKeys(s, nil, nil), measureFiles(t, disk)
	var commitCount atomic.Int32
	disk.SetHook(func(operation errorfs.Op) error {
		if !slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpRename, errorfs.OpRemove}, operation.Kind) {
			return nil
		}
		if operation.Kind == errorfs.OpRename {
			commitCount.Add(1)
		}
		err := runWithCache(disk.Clone(50), 1, func(recovered Store, _ []byte) {
			if keys := listKeys(recovered, nil, nil); !slices.Equal(keys, expected) && (commitCount.Load() > 1 || len(keys) != longValueCount) {
				t.Errorf("a crash before %+v leaves the keys %q", operation, keys)
			}
		})
		if err != nil {
			t.Errorf("after a crash before %+v: %v", operation, err)
		}
		return nil
	})
	s.Flush()
	s.(*fileStore).current.workers.Wait()
	if fileBytes := measureFiles(t, disk); fileBytes > initialBytes/2 {
		t.Errorf("the files have %d bytes, expected at most half of %d", fileBytes, initialBytes)
	}
	if layerCount := countFileLayers(t, s); layerCount != 1 || commitCount.Load() < 4 {
		t.Errorf("the store has %d layers after %d commits, expected 1 after at least 4", layerCount, commitCount.Load())
	}
}

func TestFault05IOErrorAtEveryStepOfMergeKeepsTheRows(t *testing.T) {
	original := disktest.New(1)
	flushVersion := func(s Store, version byte) {
		applyVersion(s, version, 40)
		s.Flush()
	}
	testutil.RequireNoError(t, runUntilFailure(original, func(s Store, _ []byte) {
		for version := range byte(mergeFanIn - 1) {
			flushVersion(s, version)
		}
	}))
	for failingStep, hasFailed := int64(1), true; hasFailed; failingStep++ {
		disk := original.Clone(100)
		step := failStep(disk, failingStep)
		err := runUntilFailure(disk, func(s Store, _ []byte) {
			flushVersion(s, mergeFanIn-1)
			s.(*fileStore).current.workers.Wait()
		})
		if hasFailed = step.Load() >= failingStep; hasFailed != errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
			t.Fatalf("after the failure of step %d of %d, the error is %v", failingStep, step.Load(), err)
		}
		if paths := disk.ListFiles(t, generationPath, ""); !hasFailed && len(paths) != 1 {
			t.Errorf("the merge left the files %q", paths)
		}
		testutil.RequireNoError(t, runUntilFailure(disk.Clone(50), func(s Store, header []byte) {
			if header[0] < mergeFanIn-2 || !hasVersion(readers["Scan"](s), header[0]) {
				t.Errorf("the failure of step %d leaves a wrong state with header %v", failingStep, header)
			}
		}))
	}
}

// failStep fails one creation, write, sync or renaming with ENOSPC, and returns their count.
func failStep(disk *disktest.Disk, failingStep int64) *atomic.Int64 {
	var step atomic.Int64
	disk.SetHook(func(operation errorfs.Op) error {
		kinds := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRename}
		if slices.Contains(kinds, operation.Kind) && step.Add(1) == failingStep {
			return syscall.ENOSPC
		}
		return nil
	})
	return &step
}

func TestDeletedRowsOutsideTheRowTableReleaseTheirDiskSpace(t *testing.T) {
	disk := disktest.New(1)
	_, deletions := openStoreOfLongValues(t, disk)
	s := openEvictedStore(t, disk.Clone(0))
	s.Apply(deletions, nil)
	s.Flush()
	if sizes := sortedrun.MeasureLayers(waitForMerges(t, s)...); sizes.FileBytes > 0 {
		t.Errorf("the layers have the sizes %+v, expected no file", sizes)
	}
}
