package rowtable

import (
	"strconv"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/fingerprint"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// findCollidingKeys returns two keys with the same shard and fingerprint.
func findCollidingKeys() (first, second string) {
	indexes := map[fingerprint.Hash]int32{}
	for index := 0; ; index++ {
		bits := fingerprint.HashOwner([]byte(strconv.Itoa(index))) & fingerprint.SignificantBits
		if previous, exists := indexes[bits]; exists {
			return strconv.Itoa(int(previous)), strconv.Itoa(index)
		}
		indexes[bits] = int32(index)
	}
}

func TestCollidingKeyNeverHidesAnEvictedRow(t *testing.T) {
	table, oversized := New(1<<20), make([]byte, 1<<20)
	t.Cleanup(table.Clear)
	evicted, colliding := findCollidingKeys()
	writeColliding := func(description string, write Write, wasStored bool) {
		t.Helper()
		write.Key = colliding
		table.Apply([]Write{write}, func(string) uint32 { return codec.SelectFlag(wasStored, sortedrun.UnknownSize) })
		if _, _, isKnown := table.Get(nil, []byte(evicted)); isKnown {
			t.Fatalf("the evicted row is reported as absent after %s", description)
		}
	}
	table.LoadRows([]Write{{Key: evicted, Value: oversized}})
	writeColliding("the deletion of a row that is not loaded yet", Write{IsDeleted: true}, true)
	table.MarkComplete()
	writeColliding("the deletion of an absent row", Write{IsDeleted: true}, false)
	writeColliding("an insertion", Write{}, false)
	writeColliding("an eviction", Write{Value: oversized}, true)
	writeColliding("the deletion of an evicted row", Write{IsDeleted: true}, true)
	if applyWrites(table, []Write{{Key: evicted, IsDeleted: true}}); !table.IsComplete() {
		t.Fatalf("%d fingerprints remain after the deletion of every row", table.evicted.GetCount())
	}
}
