package store

import (
	"slices"
	"sync"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/storage/rowtable"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func listMismatchedKeys(snapshot Snapshot) (keys []string) {
	snapshot.StartComparison()
	snapshot.Scan(nil, nil, func(key, value []byte) bool {
		if !snapshot.IsServedAsStored(key, value) {
			keys = append(keys, string(key))
		}
		return true
	})
	if key := snapshot.FindUnstoredKey(func() bool { return true }); key != nil && !slices.Contains(keys, string(key)) {
		keys = append(keys, string(key))
	}
	return keys
}

// The first comparison matches the row, which must not hide it from the second.
func TestSnapshotFindsRowThatIsOnlyInTheRowTable(t *testing.T) {
	s, key := openCachedStore(t, disktest.New(1), testDirectory, nil), formatKey(rowCount)
	applyVersion(s, 1, 40)
	writes := make([]Write, 20_000) // several pages of the table's index
	for index := range writes {
		writes[index] = Write{Key: formatKey(rowCount + index), Value: []byte("stored")}
	}
	s.Apply(writes, nil)
	expectMismatches := func(expected ...string) {
		t.Helper()
		snapshot := s.NewSnapshot()
		defer snapshot.Close()
		if keys := listMismatchedKeys(snapshot); !slices.Equal(keys, expected) {
			t.Errorf("the rows %q are reported, expected %q", keys, expected)
		}
	}
	expectMismatches()
	table, substitute := s.(*fileStore).table, rowtable.New(1<<20)
	defer substitute.Clear()
	s.(*fileStore).table = substitute
	s.Apply([]Write{{Key: key, IsDeleted: true}}, nil)
	s.(*fileStore).table = table
	if _, exists := s.Get(key); !exists {
		t.Fatalf("Get does not return the row %q of the row table", key)
	}
	expectMismatches(key)
}

func TestComparisonReadsOnlyUnscannedRowsAgain(t *testing.T) {
	s := openCachedStore(t, disktest.New(1), testDirectory, nil)
	applyVersion(s, 1, 40)
	snapshot := s.NewSnapshot()
	defer snapshot.Close()
	listMismatchedKeys(snapshot)
	s.Apply([]Write{{Key: formatKey(rowCount), Value: []byte("later")}}, nil)
	readCount := 0
	if key := snapshot.FindUnstoredKey(func() bool { readCount++; return true }); key != nil || readCount != 1 {
		t.Errorf("the key %q is reported after %d reads, expected none after 1", key, readCount)
	}
}

func TestSnapshotFindsRowsThatDifferInTheRowTable(t *testing.T) {
	s := openCachedStore(t, disktest.New(1), testDirectory, nil)
	applyVersion(s, 1, 40)
	snapshot := s.NewSnapshot()
	defer snapshot.Close()
	s.Apply([]Write{{Key: formatKey(1), Value: []byte("later")}, {Key: formatKey(2), IsDeleted: true}}, nil)
	s.(*fileStore).table.Apply([]Write{{Key: formatKey(3), Value: []byte("corrupted")}, {Key: formatKey(4), IsDeleted: true}}, nil)
	if keys, expected := listMismatchedKeys(snapshot), []string{formatKey(3), formatKey(4)}; !slices.Equal(keys, expected) {
		t.Errorf("the rows %q are reported, expected %q", keys, expected)
	}
}

func TestConcurrentWritesAndInstallationsAreNoMismatch(t *testing.T) {
	runForEachWritePath(t, func(t *testing.T, cacheBytes int64, wrapStore func(Store) Store) {
		s := openCachedStore(t, disktest.New(1), testDirectory, NewCache(cacheBytes))
		applyVersion(s, 0, 40)
		snapshot := s.NewSnapshot()
		defer snapshot.Close()
		for version := range byte(30) {
			var scanner sync.WaitGroup
			scanner.Go(func() {
				for range 5 {
					if keys := listMismatchedKeys(snapshot); len(keys) > 0 {
						t.Errorf("the rows %q are reported during batch %d", keys, version)
					}
				}
			})
			if applyVersion(wrapStore(s), version, 40); version%10 == 9 {
				installEmptySnapshot(t, s)
			}
			scanner.Wait()
		}
	})
}

func installEmptySnapshot(t *testing.T, s Store) {
	loader, err := s.NewLoader()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, loader.Finish(nil))
	testutil.RequireNoError(t, loader.Install())
}
