package rowtable

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

func newCompleteTable(t testing.TB, limitBytes int64) *Table {
	table := New(limitBytes)
	t.Cleanup(table.Clear)
	table.MarkComplete()
	return table
}

func applyWrites(table *Table, writes []Write) { table.Apply(writes, getUnknownSize) }

func formatValue(key string, size int) []byte { return bytes.Repeat([]byte(key+","), size)[:size] }

// checkAccounting compares the counters with the index and the segments.
func checkAccounting(t *testing.T, table *Table) (rowCount int) {
	t.Helper()
	var indexedBytes, writtenBytes int64
	isVisited := map[*page]bool{}
	for _, entry := range table.index.directory {
		p := entry.page
		for slotIndex := 0; slotIndex < pageSlotCount && !isVisited[p]; slotIndex++ {
			if s := p.getSlot(slotIndex); s != emptySlot {
				rowCount++
				indexedBytes += int64(table.getRow(s.getAddress()).getSize())
			}
		}
		isVisited[p] = true
	}
	for _, s := range table.segments {
		if s != nil {
			writtenBytes += int64(s.writtenBytes)
		}
	}
	if a := table.arena; a.liveBytes != indexedBytes || a.deadBytes != writtenBytes-indexedBytes {
		t.Fatalf("liveBytes is %d and deadBytes %d, but %d bytes are indexed of %d written", a.liveBytes, a.deadBytes, indexedBytes, writtenBytes)
	}
	return rowCount
}

func TestTableMatchesMap(t *testing.T) {
	const keyCount = 30_000
	for _, testCase := range []struct {
		limitBytes    int64
		expectsToHold bool
	}{{0, false}, {64 << 10, false}, {1 << 20, false}, {4 << 20, true}, {1 << 30, true}} {
		t.Run(fmt.Sprint(testCase.limitBytes), func(t *testing.T) {
			table, model, random := newCompleteTable(t, testCase.limitBytes), map[string][]byte{}, rand.New(rand.NewPCG(1, 1))
			for range 3000 {
				writes, storedSizes := make([]Write, 1+random.IntN(100)), map[string]uint32{}
				firstIndex := random.IntN(keyCount)
				for index := range writes {
					key := strconv.Itoa((firstIndex + index*271) % keyCount)
					writes[index] = Write{Key: key, Value: formatValue(key, random.IntN(200)), IsDeleted: random.IntN(4) == 0}
					if value, isStored := model[key]; isStored {
						storedSizes[key] = sortedrun.MeasureRow(len(key), len(value))
					}
					if model[key] = writes[index].Value; writes[index].IsDeleted {
						delete(model, key)
					}
				}
				table.Apply(writes, func(key string) uint32 { return storedSizes[key] })
				for _, write := range writes {
					if write.ReplacedSize != storedSizes[write.Key] && (write.ReplacedSize != sortedrun.UnknownSize || table.hasAllKeys.Load()) {
						t.Fatalf("%s has the ReplacedSize %d, expected %d", write.Key, write.ReplacedSize, storedSizes[write.Key])
					}
				}
				for _, key := range []string{writes[0].Key, strconv.Itoa(random.IntN(keyCount)), strconv.Itoa(random.IntN(keyCount))} {
					expected, isExpected := model[key]
					value, exists, isKnown := table.Get(nil, []byte(key))
					if isKnown && (exists != isExpected || !bytes.Equal(value, expected)) || !isKnown && table.IsComplete() {
						t.Fatalf("%s is %q (exists: %t, known: %t), expected %q", key, value, exists, isKnown, expected)
					}
				}
				if size, bound := table.GetSize(), testCase.limitBytes+2*pageBytes; size > bound {
					t.Fatalf("the table has %d bytes, expected at most %d", size, bound)
				}
			}
			if rowCount := checkAccounting(t, table); table.hasAllKeys.Load() && rowCount+table.evicted.GetCount() != len(model) {
				t.Fatalf("the table has %d rows and %d fingerprints for %d keys", rowCount, table.evicted.GetCount(), len(model))
			}
			if table.hasAllKeys.Load() != (testCase.limitBytes >= 1<<20) || table.IsComplete() != testCase.expectsToHold {
				t.Fatalf("IsComplete is %t with %d live bytes", table.IsComplete(), table.arena.liveBytes)
			}
			if bound := table.arena.liveBytes*3/2 + 4*maxSegmentSize; table.GetSize() > bound {
				t.Fatalf("the table has %d bytes for %d live ones", table.GetSize(), table.arena.liveBytes)
			}
		})
	}
}

func TestEvictionRetainsRowsThatAreRead(t *testing.T) {
	table := newCompleteTable(t, 256<<10)
	applyWrites(table, []Write{{Key: "hot"}, {Key: "cold"}})
	for index := range 20_000 {
		applyWrites(table, []Write{{Key: strconv.Itoa(index), Value: make([]byte, 100)}})
		if _, exists, _ := table.Get(nil, []byte("hot")); !exists {
			t.Fatalf("the row that is read was evicted after %d writes", index)
		}
	}
	table.MarkComplete()
	if _, _, isKnown := table.Get(nil, []byte("cold")); isKnown {
		t.Fatal("the row that is never read is still known")
	}
}

func TestOversizedRowReplacesItsPreviousValueAndClearResets(t *testing.T) {
	table := newCompleteTable(t, 1<<20)
	applyWrites(table, []Write{{Key: "key", Value: []byte("small")}, {Key: "key", Value: make([]byte, 1<<20)}})
	if value, _, isKnown := table.Get(nil, []byte("key")); isKnown {
		t.Fatalf("the row is known, with %d bytes", len(value))
	}
	applyWrites(table, []Write{{Key: "other"}})
	table.Clear()
	table.MarkComplete()
	if _, exists, isKnown := table.Get(nil, []byte("other")); exists || !isKnown {
		t.Fatalf("after Clear, exists is %t and isKnown %t", exists, isKnown)
	}
}

func TestLoweringTheLimitEvicts(t *testing.T) {
	table := newCompleteTable(t, 1<<30)
	for index := range 4000 {
		applyWrites(table, []Write{{Key: strconv.Itoa(index), Value: make([]byte, 8000)}})
	}
	table.SetLimit(8<<20, 4<<20)
	if checkAccounting(t, table); table.GetSize() > 8<<20 || table.IsComplete() {
		t.Fatalf("the table has %d bytes (complete: %t)", table.GetSize(), table.IsComplete())
	}
	if table.SetLimit(pageBytes, 4<<20); !table.hasAllKeys.Load() {
		t.Fatal("the table dropped fingerprints that are within their own limit")
	}
}

func TestGetFindsEveryRowDuringGrowthAndCompaction(t *testing.T) {
	table := newCompleteTable(t, 8<<20)
	var keyCount atomic.Int64
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	readers.Go(func() {
		for !isFinished.Load() {
			count := keyCount.Load()
			key := strconv.FormatInt(rand.Int64N(count+1), 10)
			if value, exists, _ := table.Get(nil, []byte(key)); count > 0 && (!exists || !bytes.Equal(value, formatValue(key, len(value)))) {
				t.Errorf("%s is %q (exists: %t)", key, value, exists)
				return
			}
		}
	})
	for index := range int64(40_000) {
		added, replaced := strconv.FormatInt(index, 10), strconv.FormatInt(rand.Int64N(index+1), 10)
		applyWrites(table, []Write{
			{Key: added, Value: formatValue(added, 100)}, {Key: replaced, Value: formatValue(replaced, rand.IntN(100))},
			{Key: "temporary" + added}, {Key: "temporary" + replaced, IsDeleted: true},
		})
		keyCount.Store(index)
	}
	isFinished.Store(true)
	readers.Wait()
}
