package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	testDirectory = "/node/store"
	rowCount      = 120
)

var (
	generationPath = testDirectory + "/" + generationNumber(1).getName()
)

func formatKey(index int) string { return fmt.Sprintf("key-%04d", index) }

// applyVersion overwrites every row, and the header, with values that start with version.
func applyVersion(s Store, version byte, valueSize int) {
	writes := make([]Write, rowCount)
	for index := range writes {
		writes[index] = Write{Key: formatKey(index), Value: bytes.Repeat([]byte{version}, valueSize)}
	}
	s.Apply(writes, []byte{version})
}

func listKeys(scanner Scanner, from, to []byte) (keys []string) {
	scanner.Scan(from, to, func(key, _ []byte) bool { keys = append(keys, string(key)); return true })
	return keys
}

// readers are the ways to read every row. Each returns the values that it found.
var readers = map[string]func(Store) (values [][]byte){
	"Get": func(s Store) (values [][]byte) {
		for index := range rowCount {
			value, _ := s.Get(formatKey(index))
			values = append(values, value)
		}
		return values
	},
	"GetMany": func(s Store) (values [][]byte) {
		keys := make([]string, rowCount)
		for index := range keys {
			keys[index] = formatKey(index)
		}
		s.GetMany(keys, func(_ int, value []byte, _ bool) bool { values = append(values, value); return true })
		return values
	},
	"Scan": func(s Store) (values [][]byte) {
		s.Scan(nil, nil, func(_, value []byte) bool { values = append(values, bytes.Clone(value)); return true })
		return values
	},
}

func hasVersion(values [][]byte, version byte) bool {
	return len(values) == rowCount && !slices.ContainsFunc(values, func(value []byte) bool {
		return len(value) == 0 || bytes.Count(value, []byte{version}) != len(value)
	})
}

// runUntilFailure opens the store, runs use and closes it. It returns the first error from those or from OnFailure.
func runUntilFailure(disk *disktest.Disk, use func(s Store, header []byte)) error {
	return runWithCache(disk, defaultCacheBytes, use)
}

func runWithCache(disk *disktest.Disk, cacheBytes int64, use func(s Store, header []byte)) error {
	cache := NewCache(cacheBytes)
	results := make(chan error, 2)
	go func() {
		s, header, err := Open(testDirectory, Options{FileSystem: disk, Cache: cache, OnFailure: func(err error) { results <- err }})
		if err == nil {
			use(s, header)
			err = s.Close()
		}
		results <- err
	}()
	return <-results
}

// buildFlushedStore returns a closed store whose rows have version 2, flushed after version 1.
func buildFlushedStore(t *testing.T) *disktest.Disk {
	disk := disktest.New(1)
	testutil.RequireNoError(t, runUntilFailure(disk, func(s Store, _ []byte) {
		applyVersion(s, 1, 40)
		s.Flush()
		applyVersion(s, 2, 40)
	}))
	return disk
}

func TestRowsScansAndSnapshots(t *testing.T) {
	s, header, err := Open(t.TempDir(), Options{})
	testutil.RequireNoError(t, err)
	s.Apply([]Write{{Key: ""}, {Key: "a", Value: []byte("1")}, {Key: "b"}, {Key: "\xff"}}, []byte("first"))
	snapshot := s.NewSnapshot()
	s.Apply([]Write{{Key: "a", IsDeleted: true}}, []byte("second"))
	if _, exists := s.Get("a"); exists || len(header) > 0 {
		t.Fatalf("deleted row exists: %t; header of a new store: %q", exists, header)
	}
	var found []bool
	s.GetMany([]string{"a", "b", "ba", ""}, func(_ int, _ []byte, exists bool) bool { found = append(found, exists); return true })
	if !slices.Equal(found, []bool{false, true, false, true}) {
		t.Fatalf("GetMany found %v", found)
	}
	if keys := listKeys(s, []byte("a"), []byte("\xff")); !slices.Equal(keys, []string{"b"}) || listKeys(s, []byte("c"), []byte("a")) != nil {
		t.Fatalf("Scan found %q", keys)
	}
	testutil.RequireNoError(t, s.Close())
	if keys := listKeys(snapshot, nil, nil); !slices.Equal(keys, []string{"", "a", "b", "\xff"}) || s.Flush() {
		t.Fatalf("after Close, the snapshot has %q", keys)
	}
	snapshot.Close()
}

func TestSecondOpenAndUnknownVersionAreNotDamage(t *testing.T) {
	disk := disktest.New(1)
	testutil.RequireNoError(t, runUntilFailure(disk, func(Store, []byte) {
		if err := runUntilFailure(disk, nil); err == nil || errors.Is(err, ErrDamaged) {
			t.Errorf("second Open returned %v", err)
		}
	}))
	testutil.RequireNoError(t, diskfile.Write(disk, testDirectory+"/"+stateFileName, formats.New("later state", 99, 99), func(*codec.Coder) {}))
	if err := runUntilFailure(disk, nil); !errors.Is(err, ErrVersion) || errors.Is(err, ErrDamaged) {
		t.Fatalf("Open returned %v, expected ErrVersion", err)
	}
}

// Batches of up to 1.2 MiB reach the limit of unflushed bytes, so the store flushes them by itself.
func TestFault01PowerLossDuringAutomaticFlushesLeavesWholeBatches(t *testing.T) {
	runForEachWritePath(t, checkPowerLossDuringAutomaticFlushes)
}

// streamedStore applies each batch as ApplyStreamed does.
type streamedStore struct{ *fileStore }

func (s streamedStore) Apply(writes []Write, header []byte) {
	s.streamBatch(writes, header, func(write Write) []byte { return write.Value })
}

// runForEachWritePath uses caches whose unflushed batches are limited to minUnflushedBytes. check writes to the result of wrapStore.
func runForEachWritePath(t *testing.T, check func(t *testing.T, cacheBytes int64, wrapStore func(Store) Store)) {
	keepStore := func(s Store) Store { return s }
	t.Run("resident", func(t *testing.T) { check(t, minUnflushedBytes, keepStore) })
	t.Run("evicted", func(t *testing.T) { check(t, 1, keepStore) })
	t.Run("streamed", func(t *testing.T) { check(t, 1, func(s Store) Store { return streamedStore{s.(*fileStore)} }) })
}

func checkPowerLossDuringAutomaticFlushes(t *testing.T, cacheBytes int64, wrapStore func(Store) Store) {
	disk, images := disktest.New(1), make(chan *disktest.Disk, 4096)
	disk.SetHook(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileWrite || strings.Contains(operation.Path, stateFileName) {
			images <- disk.Clone(50)
		}
		return nil
	})
	testutil.RequireNoError(t, runWithCache(disk, cacheBytes, func(s Store, _ []byte) {
		// Any 6 consecutive batches exceed minUnflushedBytes, so a flush has at most 7 however late its goroutine runs.
		// 24 batches therefore cause at least 4 flushes, and each one's first image has the state before it.
		for version := range byte(24) {
			applyVersion(wrapStore(s), version, []int{1000, 2000, 2000, 10000}[version%4])
		}
	}))
	versions := map[string]bool{}
	for range len(images) {
		testutil.RequireNoError(t, runUntilFailure(<-images, func(s Store, header []byte) {
			versions[string(header)] = true
			if values := readers["Scan"](s); len(header) == 0 && len(values) > 0 || len(header) > 0 && !hasVersion(values, header[0]) {
				t.Errorf("the rows do not match header %v", header)
			}
		}))
	}
	if len(versions) < 4 {
		t.Fatalf("only %d distinct states were recovered", len(versions))
	}
}

// checkDamagedStore requires either the right rows, or ErrDamaged now and from the next Open. It
// reports whether the damage was detected.
func checkDamagedStore(t *testing.T, disk *disktest.Disk, description string, cacheBytes int64, read func(Store) [][]byte) bool {
	t.Helper()
	err := runWithCache(disk, cacheBytes, func(s Store, header []byte) {
		if !bytes.Equal(header, []byte{2}) || !hasVersion(read(s), 2) {
			t.Errorf("%s: the store returned wrong data", description)
		}
	})
	if err == nil {
		return false
	}
	if _, _, reopenErr := Open(testDirectory, Options{FileSystem: disk.Clone(100)}); !errors.Is(err, ErrDamaged) || !errors.Is(reopenErr, ErrDamaged) {
		t.Fatalf("%s: errors are %v, then %v; expected ErrDamaged", description, err, reopenErr)
	}
	return true
}

func TestFault04BitFlipNeverYieldsWrongRows(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := buildFlushedStore(t)
	// Without room for a row table there is no warm-up, so the reader itself meets the damage.
	for _, testCase := range []struct {
		name       string
		cacheBytes int64
	}{{"Get", 1}, {"GetMany", 1}, {"Scan", 1}, {"Get", defaultCacheBytes}} {
		for _, path := range append(disk.ListFiles(t, generationPath, ""), testDirectory+"/"+stateFileName) {
			if countDetectedBitFlips(t, disk, path, testCase.name, testCase.cacheBytes) == 0 {
				t.Errorf("%s: no bit flip in %s was detected", testCase.name, path)
			}
		}
	}
}

// countDetectedBitFlips runs checkDamagedStore for bits throughout the file at path.
func countDetectedBitFlips(t *testing.T, disk *disktest.Disk, path, readerName string, cacheBytes int64) (detectedCount int) {
	size := len(disk.ReadFile(t, path))
	for index := size - 1; index >= 0; index -= 1 + (size-index)/8 {
		damaged := disk.Clone(100)
		damaged.FlipBit(t, path, index)
		if checkDamagedStore(t, damaged, fmt.Sprintf("%s, %s, byte %d", readerName, path, index), cacheBytes, readers[readerName]) {
			detectedCount++
		}
	}
	return detectedCount
}

func TestFault04MissingOrTruncatedFileIsDamage(t *testing.T) {
	disk := buildFlushedStore(t)
	requireLossesAreDamage(t, disk, append(disk.ListFiles(t, generationPath, ""), testDirectory+"/"+stateFileName))
}

// requireLossesAreDamage truncates and removes each of paths, and removes the generation.
func requireLossesAreDamage(t *testing.T, disk *disktest.Disk, paths []string) {
	requireDamage := func(damaged *disktest.Disk, description string) {
		if _, _, err := Open(testDirectory, Options{FileSystem: damaged}); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: Open returned %v, expected ErrDamaged", description, err)
		}
	}
	for _, path := range paths {
		fullSize := len(disk.ReadFile(t, path))
		for _, size := range []int{0, fullSize / 2} {
			damaged := disk.Clone(100)
			damaged.EditFile(t, path, func(content []byte) []byte { return content[:size] })
			requireDamage(damaged, fmt.Sprintf("%s truncated to %d bytes", path, size))
		}
	}
	for _, path := range slices.Concat(paths, []string{generationPath}, disk.ListFiles(t, generationPath, "marker.manifest")) {
		damaged := disk.Clone(100)
		testutil.RequireNoError(t, damaged.RemoveAll(path))
		requireDamage(damaged, "missing "+path)
	}
}

func TestFault05IOErrorAtEveryStepOfFlushStopsTheStore(t *testing.T) {
	runForEachWritePath(t, checkIOErrorAtEveryStepOfFlush)
}

func checkIOErrorAtEveryStepOfFlush(t *testing.T, cacheBytes int64, wrapStore func(Store) Store) {
	for _, errno := range []syscall.Errno{syscall.ENOSPC, syscall.EIO} {
		for failingStep, isFlushed := int64(1), false; !isFlushed; failingStep++ {
			disk := buildFlushedStore(t)
			var step atomic.Int64
			flushed := make(chan struct{}, 1)
			err := runWithCache(disk, cacheBytes, func(s Store, _ []byte) {
				disk.SetHook(func(operation errorfs.Op) error {
					isEssential := slices.Contains([]errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpFileSyncData}, operation.Kind)
					if isEssential && step.Add(1) == failingStep {
						return errno
					}
					return nil
				})
				applyVersion(wrapStore(s), 3, 40)
				s.Flush()
				disk.SetHook(nil)
				flushed <- struct{}{}
			})
			if isFlushed = len(flushed) > 0; isFlushed != (step.Load() < failingStep) || !isFlushed && (!errors.Is(err, errno) || errors.Is(err, ErrDamaged)) {
				t.Fatalf("%v at step %d: Flush returned: %t; failure: %v", errno, failingStep, isFlushed, err)
			}
			testutil.RequireNoError(t, runUntilFailure(disk.Clone(0), func(s Store, header []byte) {
				if !hasVersion(readers["Scan"](s), header[0]) || isFlushed && header[0] != 3 {
					t.Errorf("%v at step %d: recovered a wrong state with header %v", errno, failingStep, header)
				}
			}))
		}
	}
}
