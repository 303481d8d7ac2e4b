package rowtable

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

func TestFingerprintSetMatchesMultiset(t *testing.T) {
	// The masks give duplicates, clusters at both ends of a shard, and shards outside the Go heap.
	for _, mask := range []uint64{0xff, 0xff00_0000, 0x0100_0000_ffff_ffff} {
		var set fingerprintSet
		var lock writerLock
		var added []ownerHash
		counts, random := map[ownerHash]int{}, rand.New(rand.NewPCG(1, mask))
		for range 20_000 {
			hash := ownerHash(random.Uint64()&mask | 1)
			if set.containsHash(hash) != (counts[hash] > 0) {
				t.Fatalf("containsHash(%x) is wrong with %d copies", hash, counts[hash])
			}
			set.addHash(hash, &lock)
			added, counts[hash] = append(added, hash), counts[hash]+1
			if index := random.IntN(2 * len(added)); index < len(added) {
				set.removeHash(added[index], &lock)
				if counts[added[index]] < maxCopyCount {
					counts[added[index]]--
				}
				added[index], added = added[len(added)-1], added[:len(added)-1]
			}
		}
		for hash, count := range counts {
			if set.containsHash(hash) != (count > 0) {
				t.Fatalf("containsHash(%x) is wrong with %d copies", hash, count)
			}
		}
		set.clearHashes(&lock)
	}
}

// findCollidingKeys returns two keys with the same shard and fingerprint.
func findCollidingKeys() (first, second string) {
	indexes := map[ownerHash]int32{}
	for index := 0; ; index++ {
		bits := hashOwner([]byte(strconv.Itoa(index))) &^ (1<<(64-shardBits) - 1<<32)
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
		table.Apply([]Write{write}, func(string) uint32 { return codec.SelectFlag(wasStored, UnknownSize) })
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
		t.Fatalf("%d fingerprints remain after the deletion of every row", table.evicted.count)
	}
}
