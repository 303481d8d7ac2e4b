package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func flushToPebble(s Store) { s.(*pebbleStore).flushToPebble() }

func openIndexedStore(t *testing.T, disk *disktest.Disk, cacheBytes int64) (s Store, header []byte) {
	t.Helper()
	cache := NewCache(cacheBytes)
	defer cache.Close()
	s, header, err := Open(testDirectory, Options{FileSystem: disk, Cache: cache, IndexPrefix: indexPrefix})
	testutil.RequireNoError(t, err)
	return s, header
}

// countPebbleEntries counts the versions and tombstones of rows in Pebble.
func countPebbleEntries(t *testing.T, s Store) (entryCount uint64) {
	g := s.(*pebbleStore).acquireCurrent()
	defer g.releaseReference()
	iterator, err := g.database.NewIter(nil)
	testutil.RequireNoError(t, err)
	iterator.SetBounds(nil, headerKey)
	for isValid := iterator.First(); isValid; {
		isValid = iterator.Next()
	}
	entryCount = iterator.Stats().InternalStats.PointCount
	testutil.RequireNoError(t, iterator.Close())
	return entryCount
}

func countHotRows(h *hotRows) (rowCount int) {
	for _, entry := range h.directory {
		rowCount += entry.bucket.rowCount
	}
	return rowCount
}

// rowHistory draws batches, and keeps the rows after each. A batch's header is its index in states.
type rowHistory struct {
	random *rand.Rand
	states [][]string
}

// applyBatch draws skewed keys, so that some change in each flush and others become cold.
func (h *rowHistory) applyBatch(s Store) {
	model := map[string]string{}
	for _, row := range h.states[len(h.states)-1] {
		key, value, _ := strings.Cut(row, "=")
		model[key] = value
	}
	var writes []Write
	for range 6 {
		key := fmt.Sprintf("%c%d", []byte{'k', indexPrefix}[h.random.IntN(2)], h.random.IntN(1<<h.random.IntN(8)))
		// The frequent keys vary.
		key += strconv.Itoa(len(h.states) / 12 % 3)
		write := Write{Key: key, IsDeleted: h.random.IntN(2) == 0}
		if delete(model, key); !write.IsDeleted {
			model[key] = strconv.Itoa(len(h.states))
			write.Value = []byte(model[key])
		}
		writes = append(writes, write)
	}
	s.Apply(SortWrites(writes), strconv.AppendInt(nil, int64(len(h.states)), 10))
	h.states = append(h.states, listModelRows(model, "", "z"))
}

// crashImage is a disk after a power loss, which must retain flushedIndex batches.
type crashImage struct {
	disk         *disktest.Disk
	flushedIndex int64
}

// recoverImage opens image, checks its rows, and returns the index of its last batch.
func (h *rowHistory) recoverImage(t *testing.T, image crashImage, cacheBytes int64) (Store, int) {
	t.Helper()
	s, header := openIndexedStore(t, image.disk, cacheBytes)
	index, _ := strconv.Atoi(string(header))
	if int64(index) < image.flushedIndex || !slices.Equal(listRows(s, "", "z"), h.states[index]) {
		t.Fatalf("after the flush of batch %d, batch %d was recovered as %v; expected %v", image.flushedIndex, index, listRows(s, "", "z"), h.states[index])
	}
	return s, index
}

// Each round continues from an image of the previous one, so recovered hot rows become cold too.
func TestFault01PowerLossAtEveryStepOfHotAndColdFlushes(t *testing.T) {
	testutil.SkipIfShort(t)
	const roundCount, flushesPerRound, batchesPerFlush = 3, maxChangeFileCount + 4, 4
	for _, cacheBytes := range []int64{1, defaultCacheBytes} {
		history, start := rowHistory{rand.New(rand.NewPCG(1, 1)), [][]string{nil}}, crashImage{disk: disktest.New(1)}
		for range roundCount {
			s, index := history.recoverImage(t, start, cacheBytes)
			history.states = history.states[:index+1]
			var mutex sync.Mutex
			var images []crashImage
			var flushedIndex atomic.Int64
			flushedIndex.Store(int64(index))
			disk := start.disk
			disk.SetHook(func(errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				requiredIndex := flushedIndex.Load()
				images = append(images, crashImage{disk.Clone(len(images) % 3 * 50), requiredIndex})
				return nil
			})
			for range flushesPerRound {
				for range batchesPerFlush {
					history.applyBatch(s)
				}
				s.Flush()
				flushedIndex.Store(int64(len(history.states) - 1))
				if !slices.Equal(listRows(s, "", "z"), history.states[len(history.states)-1]) {
					t.Fatalf("the rows differ from the model after the flush of batch %d", len(history.states)-1)
				}
			}
			if countPebbleEntries(t, s) == 0 || len(disk.ListFiles(t, generationPath, changeFilePrefix)) < maxChangeFileCount/2 {
				t.Fatal("the store lacks either cold or hot rows")
			}
			start = crashImage{disk.Clone(0), flushedIndex.Load()}
			testutil.RequireNoError(t, s.Close())
			for _, image := range images {
				recovered, _ := history.recoverImage(t, image, cacheBytes)
				testutil.RequireNoError(t, recovered.Close())
				if paths := image.disk.ListFiles(t, generationPath, changeFilePrefix); len(paths) > 0 {
					t.Fatalf("%q remain after Close", paths)
				}
			}
		}
	}
}

// buildCrashedStore returns a store with fileCount change files. Its rows have version fileCount, apart from firstWrites.
func buildCrashedStore(t *testing.T, fileCount byte, firstWrites ...Write) *disktest.Disk {
	disk := disktest.New(1)
	s := openCachedStore(t, disk, testDirectory, nil)
	s.Apply(firstWrites, nil)
	for version := range fileCount {
		applyVersion(s, version+1, 40)
		s.Flush()
	}
	return disk.Clone(0)
}

func TestFault05IOErrorAtEveryStepOfColdFlushStopsTheStore(t *testing.T) {
	const coldKey = "z"
	original := buildCrashedStore(t, maxChangeFileCount, Write{Key: coldKey})
	checkIOErrorAtEveryStep(t, original, maxChangeFileCount+1, defaultCacheBytes, func(s Store) Store { return s }, func(s Store) [][]byte {
		if _, exists := s.Get(coldKey); !exists {
			t.Errorf("the row %q is lost", coldKey)
		}
		return readers["Get"](s)
	})
}

func TestFault04DamagedChangeFileIsDetectedAndKept(t *testing.T) {
	disk := buildCrashedStore(t, 3)
	paths := disk.ListFiles(t, generationPath, changeFilePrefix)
	if len(paths) != 3 {
		t.Fatalf("the change files are %q, expected 3", paths)
	}
	requireDamage := func(description string, damage func(*disktest.Disk)) {
		damaged := disk.Clone(100)
		damage(damaged)
		expected := damaged.ListFiles(t, generationPath, changeFilePrefix)
		_, _, err := Open(testDirectory, Options{FileSystem: damaged})
		if actual := damaged.ListFiles(t, generationPath, changeFilePrefix); !errors.Is(err, ErrDamaged) || !slices.Equal(actual, expected) {
			t.Fatalf("%s: Open returned %v and left %q; expected ErrDamaged and %q", description, err, actual, expected)
		}
	}
	for pathIndex, path := range paths {
		size := len(disk.ReadFile(t, path))
		for index := size - 1; index >= 0; index -= 1 + min(index, size-index)/2 {
			requireDamage(fmt.Sprint(path, " flipped at ", index), func(d *disktest.Disk) { d.FlipBit(t, path, index) })
			requireDamage(fmt.Sprint(path, " truncated at ", index), func(d *disktest.Disk) {
				d.EditFile(t, path, func(content []byte) []byte { return content[:index] })
			})
		}
		requireDamage(path+" removed", func(d *disktest.Disk) { testutil.RequireNoError(t, d.Remove(path)) })
		requireDamage(path+" replaced by another", func(d *disktest.Disk) {
			d.EditFile(t, path, func([]byte) []byte { return disk.ReadFile(t, paths[(pathIndex+1)%len(paths)]) })
		})
	}
}

func TestUnreadableChangeFileLosesNothing(t *testing.T) {
	checkTransientReadErrorAtEveryStep(t, buildCrashedStore(t, 2))
}

func TestChangeFileOfKilledProcessIsSyncedByOpen(t *testing.T) {
	disk := buildCrashedStore(t, 1)
	path := generationPath + "/" + changeFile{firstBatchCount: 3}.getName()
	disk.SetHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync && operation.Path == generationPath {
			return syscall.EINTR
		}
		return nil
	})
	if err := diskfile.Replace(disk, path, buildCrashedStore(t, 2).ReadFile(t, path)); !errors.Is(err, syscall.EINTR) {
		t.Fatalf("Replace returned %v, expected a failed sync of the directory", err)
	}
	disk.SetHook(nil)
	openCachedStore(t, disk, testDirectory, nil)
	testutil.RequireNoError(t, scanFlushedStore(t, disk.Clone(0), defaultCacheBytes))
}

func TestEarlierReleaseRefusesStoreWithChangeFile(t *testing.T) {
	disk := buildFlushedStore(t)
	var state directoryState
	statePath := testDirectory + "/" + stateFileName
	_, err := diskfile.Read(disk, statePath, changeFilesVersion, state.serializeFields)
	testutil.RequireNoError(t, errors.Join(err, diskfile.Write(disk, statePath, formatVersion, state.serializeFields)))
	s := openCachedStore(t, disk, testDirectory, nil)
	applyVersion(s, 3, 40)
	_, err = diskfile.Read(disk, statePath, formatVersion, state.serializeFields)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, s.(*pebbleStore).current.flushRuns(moveColdRows)) // as an automatic flush does
	if _, err := diskfile.Read(disk.Clone(0), statePath, formatVersion, state.serializeFields); !errors.Is(err, ErrVersion) {
		t.Fatalf("a reader of version %d got %v, expected ErrVersion", formatVersion, err)
	}
}

func TestShortLivedRowsNeverReachPebble(t *testing.T) {
	const lifetime, flushCount = maxChangeFileCount / 2, 4 * maxChangeFileCount
	disk := disktest.New(1)
	s, _ := openIndexedStore(t, disk, defaultCacheBytes)
	for index := range flushCount + lifetime {
		var writes []Write
		for _, prefix := range []string{"k", string(indexPrefix)} {
			if index < flushCount {
				writes = append(writes, Write{Key: prefix + formatKey(index)})
			}
			if index >= lifetime {
				writes = append(writes, Write{Key: prefix + formatKey(index-lifetime), IsDeleted: true})
			}
		}
		s.Apply(writes, nil)
		if s.Flush(); index == flushCount/2 {
			disk = disk.Clone(0)
			testutil.RequireNoError(t, s.Close())
			s, _ = openIndexedStore(t, disk, defaultCacheBytes)
		}
		if paths := disk.ListFiles(t, generationPath, changeFilePrefix); len(paths) > maxChangeFileCount {
			t.Fatalf("the store has %d change files, expected at most %d", len(paths), maxChangeFileCount)
		}
	}
	if flushToPebble(s); countPebbleEntries(t, s) > 0 {
		t.Errorf("Pebble has %d rows and tombstones, expected none", countPebbleEntries(t, s))
	}
	testutil.RequireNoError(t, s.Close())
}

func TestHotRowsAndChangeFilesAreBoundedAndEndWhenIdle(t *testing.T) {
	for _, keyCount := range []int{1, 100} { // Overwrites fill only the files.
		s := openCachedStore(t, disktest.New(1), testDirectory, newTestCache(t, 1))
		g := s.(*pebbleStore).current
		limitBytes := int(g.store.options.Cache.getHotLimit())
		for index := range maxChangeFileCount {
			s.Apply([]Write{{Key: formatKey(index % keyCount), Value: make([]byte, limitBytes/3)}}, nil)
			s.Flush()
			fileBytes := 0
			for _, file := range g.changeFiles {
				fileBytes += file.byteCount
			}
			if hotBytes := g.hot.countBytesFrom(g.hot.firstFile) + int(g.store.table.GetDirtySize()); hotBytes > limitBytes || fileBytes == 0 || fileBytes > changeBytesPerHotByte*limitBytes {
				t.Fatalf("the hot rows have %d bytes and the files %d, at a limit of %d", hotBytes, fileBytes, limitBytes)
			}
		}
		s.Apply(nil, []byte("idle"))
		if s.Flush(); len(g.changeFiles) > 0 || countHotRows(g.hot) > 0 || g.store.table.GetDirtySize() > 0 || len(listKeys(s, nil, nil)) != min(keyCount, maxChangeFileCount) {
			t.Fatalf("an idle store has %d change files, %d hot rows and the keys %q", len(g.changeFiles), countHotRows(g.hot), listKeys(s, nil, nil))
		}
	}
}

func TestRowDeletedAndFlushedDuringItsReadIsNotCached(t *testing.T) {
	s := openCachedStore(t, disktest.New(1), testDirectory, nil)
	s.Apply([]Write{{Key: "hold"}}, nil)
	s.GetMany([]string{"hold"}, func(int, []byte, bool) bool {
		s.Apply([]Write{{Key: "hold", IsDeleted: true}}, nil)
		return s.Flush() // leaves no tombstone in the hot rows
	})
	if _, exists := s.Get("hold"); exists {
		t.Fatal("the deleted row is in the row table")
	}
}
