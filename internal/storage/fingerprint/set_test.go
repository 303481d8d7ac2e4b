package fingerprint

import (
	"math/rand/v2"
	"testing"

	"github.com/vurelia/onetrip/internal/platform/spinlock"
)

func TestFingerprintSetMatchesMultiset(t *testing.T) {
	// The masks give duplicates, clusters at both ends of a shard, and shards outside the Go heap.
	for _, mask := range []uint64{0xff, 0xff00_0000, 0x0100_0000_ffff_ffff} {
		var set Set
		var lock spinlock.WriterLock
		var added []Hash
		counts, random := map[Hash]int{}, rand.New(rand.NewPCG(1, mask))
		for range 20_000 {
			hash := Hash(random.Uint64()&mask | 1)
			if set.ContainsHash(hash) != (counts[hash] > 0) {
				t.Fatalf("ContainsHash(%x) is wrong with %d copies", hash, counts[hash])
			}
			set.AddHash(hash, &lock)
			added, counts[hash] = append(added, hash), counts[hash]+1
			if index := random.IntN(2 * len(added)); index < len(added) {
				set.RemoveHash(added[index], &lock)
				if counts[added[index]] < maxCopyCount {
					counts[added[index]]--
				}
				added[index], added = added[len(added)-1], added[:len(added)-1]
			}
		}
		for hash, count := range counts {
			if set.ContainsHash(hash) != (count > 0) {
				t.Fatalf("ContainsHash(%x) is wrong with %d copies", hash, count)
			}
		}
		set.ClearHashes(&lock)
	}
}
