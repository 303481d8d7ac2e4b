package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
)

func listRows(scanner Scanner, from, to string) (rows []string) {
	scanner.Scan([]byte(from), []byte(to), func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%s=%s", key, value))
		return true
	})
	return rows
}

func listModelRows(model map[string]string, from, to string) (rows []string) {
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if key >= from && key < to {
			rows = append(rows, key+"="+model[key])
		}
	}
	return rows
}

// The store has a concurrent flusher, and evicts in the last third of the batches.
func TestStoreMatchesMapDuringFlushesAndAfterEviction(t *testing.T) {
	const batchCount = 1500
	disk, model, random := disktest.New(1), map[string]string{}, rand.New(rand.NewPCG(1, 1))
	s := openCachedStore(t, disk, testDirectory, NewCache(128<<10))
	var flushes sync.WaitGroup
	var isFlushing atomic.Bool
	snapshot, snapshotRows := s.NewSnapshot(), []string(nil)
	for batchIndex := range batchCount {
		var writes []Write
		for _, index := range random.Perm(rowCount)[:random.IntN(8)] {
			write := Write{Key: formatKey(index), IsDeleted: random.IntN(3) == 0}
			if delete(model, write.Key); !write.IsDeleted {
				model[write.Key] = fmt.Sprintf("%0*d", 1+batchIndex/(batchCount*2/3)*2000, batchIndex)
				write.Value = []byte(model[write.Key])
			}
			writes = append(writes, write)
		}
		s.Apply(writes, nil)
		if batchIndex > maxUnflushedCount/2+10 && batchIndex%7 == 0 && !isFlushing.Swap(true) {
			flushes.Go(func() { s.Flush(); isFlushing.Store(false) })
		}
		from, to := formatKey(random.IntN(rowCount)), formatKey(random.IntN(rowCount))
		if !slices.Equal(listRows(s, from, to), listModelRows(model, from, to)) {
			t.Fatalf("after batch %d, the scan from %s to %s differs from the model", batchIndex, from, to)
		}
		s.GetMany([]string{from}, func(_ int, value []byte, exists bool) bool {
			if single, _ := s.Get(from); string(value) != model[from] || string(single) != model[from] || exists != (model[from] != "") {
				t.Fatalf("after batch %d, %s differs from the model", batchIndex, from)
			}
			return true
		})
		if batchIndex%50 == 0 {
			if !slices.Equal(listRows(snapshot, "", "z"), snapshotRows) {
				t.Fatalf("the snapshot has changed by batch %d", batchIndex)
			}
			snapshot.Close()
			snapshot, snapshotRows = s.NewSnapshot(), listModelRows(model, "", "z")
		}
	}
	snapshot.Close()
	flushes.Wait()
	s.Flush()
	recovered := openCachedStore(t, disk.Clone(0), testDirectory, nil)
	if !slices.Equal(listRows(recovered, "", "z"), listModelRows(model, "", "z")) || s.IsResident() {
		t.Fatalf("the recovered rows differ from the model, or the store never evicted (resident: %t)", s.IsResident())
	}
}
