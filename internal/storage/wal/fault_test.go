package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// crashImage is a disk after power loss, with the offsets [released, synced] that it must hold.
type crashImage struct {
	disk             *disktest.Disk
	released, synced Offset
}

func TestFault01PowerLossAtEveryStepKeepsSyncedRecords(t *testing.T) {
	for seed := range uint64(4) {
		disk, random := disktest.New(seed), rand.New(rand.NewPCG(seed, 1))
		var mutex sync.Mutex
		var images []crashImage
		var synced, released atomic.Uint64
		disk.SetHook(func(errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			image := crashImage{synced: Offset(synced.Load())}
			image.disk = disk.Clone([]int{0, 50, 100}[len(images)%3])
			image.released = Offset(released.Load())
			images = append(images, image)
			return nil
		})
		l, _ := requireLog(t, disk)
		var appended []testRecord
		for index := range 60 {
			data := generateData(random.IntN([]int{300, 3 * blockSize, 2 * testSegmentSize}[index%7%3]))
			appended = append(appended, testRecord{0, l.Append(0, data, func() { synced.Add(1) }), data})
			if index%3 == 0 {
				appended = append(appended, appendAndWait(l, 0, 100))
				released.Store(max(synced.Add(1), 4) - 3)
				l.Release(0, Offset(released.Load()))
			}
		}
		testutil.RequireNoError(t, l.Close())
		for _, image := range images {
			checkImage(t, image, appended)
		}
	}
}

func checkImage(t *testing.T, image crashImage, appended []testRecord) {
	t.Helper()
	l, records := requireLog(t, image.disk)
	first, last := Offset(1), Offset(0)
	if len(records) > 0 {
		first, last = records[0].offset, records[len(records)-1].offset
	}
	if image.synced >= max(image.released, 1) && (first > max(image.released, 1) || last < image.synced) {
		t.Fatalf("replayed offsets %d to %d, expected at least %d to %d", first, last, image.released, image.synced)
	}
	requireRecords(t, records, appended[first-1:last])
	records = append(records, appendAndWait(l, 0, 2*blockSize))
	testutil.RequireNoError(t, l.Close())
	l, reopened := requireLog(t, image.disk.Clone(0))
	requireRecords(t, reopened, records)
	testutil.RequireNoError(t, l.Close())
}

// tearNextGroup appends a record and returns the disk on which only the selected sectors of its group
// were written. The group must be in the first segment.
func tearNextGroup(t *testing.T, disk *disktest.Disk, size int, isWritten func(sectorIndex int) bool) *disktest.Disk {
	l, _ := requireLog(t, disk)
	path, start := l.getPath(segmentFile{id: 1}.getName()), int(l.GetSize())
	before := disk.ReadFile(t, path)
	appendAndWait(l, 0, size)
	testutil.RequireNoError(t, l.Close())
	disk.EditFile(t, path, func(content []byte) []byte {
		for position := start; position < len(content); position += sectorSize {
			if !isWritten((position - start) / sectorSize) {
				copy(content[position:position+sectorSize], before[position:])
			}
		}
		return content
	})
	return disk.Clone(100)
}

func TestFault01TornSectorsAreDroppedAndNeverCombine(t *testing.T) {
	disk := disktest.New(1)
	l, _ := requireLog(t, disk)
	expected := []testRecord{appendAndWait(l, 0, 100)}
	testutil.RequireNoError(t, l.Close())
	for split := 1; split < 3*blockSize/sectorSize; split++ {
		// The two torn groups have the same position and length, and together have every sector.
		torn := tearNextGroup(t, disk.Clone(0), 10000, func(index int) bool { return index >= split })
		torn = tearNextGroup(t, torn, 10001, func(index int) bool { return index < split })
		_, records := requireLog(t, torn)
		requireRecords(t, records, expected)
	}
}

// buildRecycledLog returns a closed log of several segments, some of them recycled.
func buildRecycledLog(t *testing.T) (*disktest.Disk, *Log, []testRecord) {
	disk := disktest.New(1)
	l, _ := requireLog(t, disk)
	for index := range 31 {
		if record := appendAndWait(l, 0, 1+index*300); index == 18 {
			l.Release(0, record.offset)
			waitUntilReclaimed(l)
		}
	}
	testutil.RequireNoError(t, l.Close())
	l, records := requireLog(t, disk)
	testutil.RequireNoError(t, l.Close())
	return disk, l, records
}

func requireDamage(t *testing.T, disk *disktest.Disk, description string, index int) {
	t.Helper()
	if _, _, err := openLog(testDirectory, buildOptions(disk)); !errors.Is(err, ErrDamaged) {
		t.Fatalf("%s, byte %d: Open returned %v, expected ErrDamaged", description, index, err)
	}
}

func TestFault04BitFlipInAnySyncedSectorIsDamage(t *testing.T) {
	disk, l, expected := buildRecycledLog(t)
	for _, s := range l.segments {
		for index := 0; index < testSegmentSize; index += sectorSize - 3 {
			damaged := disk.Clone(100)
			damaged.FlipBit(t, l.getPath(s.getName()), index)
			if index < int(s.usedSize) {
				requireDamage(t, damaged, s.getName(), index)
			} else {
				_, records := requireLog(t, damaged)
				requireRecords(t, records, expected)
			}
		}
	}
	for index := range disk.ReadFile(t, l.getPath(manifestName)) {
		damaged := disk.Clone(100)
		damaged.FlipBit(t, l.getPath(manifestName), index)
		requireDamage(t, damaged, manifestName, index)
	}
}

func TestFault04LostWriteBeforeTheLastGroupIsDamage(t *testing.T) {
	disk, l, _ := buildRecycledLog(t)
	for _, s := range l.segments[:l.activeIndex] {
		if s.number+1 == l.segments[l.activeIndex].number && l.segments[l.activeIndex].usedSize == 0 {
			break // s holds the last group
		}
		for _, size := range []int{sectorSize, testSegmentSize} {
			for index := 0; index < testSegmentSize; index += blockSize {
				damaged := disk.Clone(100)
				damaged.EditFile(t, l.getPath(s.getName()), func(content []byte) []byte {
					clear(content[index:min(index+size, len(content))])
					return content
				})
				requireDamage(t, damaged, s.getName(), index)
			}
		}
	}
}

func TestFault04MissingOrTruncatedFileIsDamage(t *testing.T) {
	disk, l, _ := buildRecycledLog(t)
	for _, path := range append(disk.ListFiles(t, testDirectory, segmentSuffix), l.getPath(manifestName)) {
		damaged := disk.Clone(100)
		testutil.RequireNoError(t, damaged.Remove(path))
		requireDamage(t, damaged, "missing "+path, 0)
		fullSize := len(disk.ReadFile(t, path))
		for _, size := range []int{0, fullSize / 2, fullSize - 1} {
			damaged = disk.Clone(100)
			damaged.EditFile(t, path, func(content []byte) []byte { return content[:size] })
			requireDamage(t, damaged, "truncated "+path, size)
		}
	}
}

func isSync(operation errorfs.Op) bool {
	return operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
}

func TestFault05FailedSyncStopsCallbacksAndReopenSyncsWhatItReplays(t *testing.T) {
	disk, failures := disktest.New(1), make(chan error, 1)
	options := buildOptions(disk)
	options.OnFailure = func(err error) { failures <- err }
	l, _, err := openLog(testDirectory, options)
	testutil.RequireNoError(t, err)
	appendAndWait(l, 0, 100)
	activePath := l.getPath(segmentFile{id: 1}.getName())
	disk.SetHook(func(operation errorfs.Op) error {
		if isSync(operation) && operation.Path == activePath {
			disk.SetHook(nil) // a retry would succeed
			return syscall.EIO
		}
		return nil
	})
	l.Append(0, []byte("unsynced"), func() { t.Error("the callback of a failed fsync ran") })
	if err := <-failures; !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "fdatasync") {
		t.Fatalf("failure is %v", err)
	}
	l.Append(0, []byte("later"), func() { t.Error("a callback ran after the failure") })
	if err := l.Close(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Close returned %v", err)
	}

	_, beforeReopen := requireLog(t, disk.Clone(0))
	_, replayed := requireLog(t, disk)
	_, afterReopen := requireLog(t, disk.Clone(0))
	if len(beforeReopen) != 1 || len(replayed) != 2 {
		t.Fatalf("%d records were durable and %d in the page cache, expected 1 and 2", len(beforeReopen), len(replayed))
	}
	requireRecords(t, afterReopen, replayed)
}

func TestFault05FullDiskAtEveryStepStopsTheLog(t *testing.T) {
	for failingStep := range int64(120) {
		disk, failures := disktest.New(1), make(chan error, 1)
		var step atomic.Int64
		disk.SetHook(func(errorfs.Op) error {
			if step.Add(1) > failingStep {
				return syscall.ENOSPC
			}
			return nil
		})
		options := buildOptions(disk)
		options.OnFailure = func(err error) { failures <- err }
		var appended []testRecord
		image := crashImage{}
		l, _, err := openLog(testDirectory, options)
		for err == nil {
			data, synced := generateData(10000), make(chan struct{})
			offset := l.Append(0, data, func() { image.synced++; close(synced) })
			appended = append(appended, testRecord{0, offset, data})
			select {
			case <-synced:
				image.released = offset
				l.Release(0, offset)
			case err = <-failures:
				_ = l.Close() // returns err again
			}
		}
		if !errors.Is(err, syscall.ENOSPC) || errors.Is(err, ErrDamaged) {
			t.Fatalf("step %d: failure is %v, expected ENOSPC", failingStep, err)
		}
		image.disk = disk.Clone(0)
		checkImage(t, image, appended)
	}
}

// FuzzReplaySegment checks that the decoder neither panics nor delivers records out of order. With
// isFramed the input is the payload of valid sectors, so that the fuzzer gets past the checksums.
func FuzzReplaySegment(f *testing.F) {
	var builder groupBuilder
	builder.buildGroup(newSegment(1, segmentFile{1, testSegmentSize}, nil), []pendingRecord{
		{fragment: fragment{1, 1, 3, 0, []byte("abc")}}, {fragment: fragment{2, 2, 4, 0, []byte("de")}}, {fragment: fragment{2, 2, 4, 2, []byte("fg")}},
	})
	f.Add(builder.payload, true)
	f.Add(builder.output, false)
	f.Fuzz(func(t *testing.T, input []byte, isFramed bool) {
		content := make([]byte, 2*blockSize)
		if isFramed {
			encodeGroup(content[:blockSize], groupID{1, 0, 1}, input)
		} else {
			copy(content, input)
		}
		var offsets []Offset
		state := recovery{replay: func(_ uint16, offset Offset, _ []byte) error {
			if len(offsets) > 0 && offset <= slices.Max(offsets) {
				t.Fatalf("offset %d follows %v", offset, offsets)
			}
			offsets = append(offsets, offset)
			return nil
		}}
		err := state.replaySegment(newSegment(1, segmentFile{1, int64(len(content))}, vfs.NewMemFile(content)))
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatalf("error %v is not ErrDamaged", err)
		}
	})
}
