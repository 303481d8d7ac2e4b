package hashindex

import (
	"math/rand/v2"
	"slices"
	"testing"
)

type item struct {
	hash      uint64
	isPresent bool
}

func TestIndexMatchesModelWhileItGrowsAndShrinks(t *testing.T) {
	const itemCount, hashCount = 3000, 1000 // Items share hashes.
	random := rand.New(rand.NewPCG(1, 2))
	index, items := New[item](random.Uint64()), make([]item, itemCount)
	for number := range items {
		items[number].hash = random.Uint64N(hashCount)
	}
	for _, presentShare := range []float64{0.9, 0.3, 0.002, 0.6, 0} {
		expectedCount := 0
		for _, number := range random.Perm(itemCount) {
			changed, isPresent := &items[number], random.Float64() < presentShare
			if !isPresent {
				index.Remove(changed.hash, changed)
			} else if expectedCount++; !changed.isPresent {
				index.Insert(changed.hash, changed)
			}
			changed.isPresent = isPresent
		}
		for number := range items {
			expected := &items[number]
			if found := index.Find(expected.hash, func(candidate *item) bool { return candidate == expected }); (found != nil) != expected.isPresent {
				t.Fatalf("share %v: item %+v was found as %v", presentShare, *expected, found)
			}
		}
		if count := len(slices.Collect(index.All())); count != expectedCount || index.GetCount() != expectedCount {
			t.Fatalf("share %v: the index yields %d values and counts %d; expected %d", presentShare, count, index.GetCount(), expectedCount)
		}
	}
	if len(index.slots) != minSlotCount {
		t.Errorf("the empty index has %d slots; expected %d", len(index.slots), minSlotCount)
	}
}

func TestClearRemovesAllValuesAndUnusedSlots(t *testing.T) {
	index := New[item](0)
	for _, valueCount := range []uint64{1000, 1} {
		for hash := range valueCount {
			index.Insert(hash, &item{})
		}
		if index.Clear(); index.GetCount() != 0 || index.Find(0, nil) != nil {
			t.Fatalf("the index is not empty after Clear of %d values", valueCount)
		}
	}
	if len(index.slots) != minSlotCount {
		t.Errorf("the index has %d slots; expected %d", len(index.slots), minSlotCount)
	}
}
