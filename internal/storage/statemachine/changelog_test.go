package statemachine

import (
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

// The keys share a few hashes, so buckets overflow, and the numbers wrap around.
func TestChangeLogFindsTheLatestRetainedChange(t *testing.T) {
	const keyCount = 3000
	random, log, latest := rand.New(rand.NewPCG(1, 1)), newChangeLog(math.MaxUint32+1-50*changesPerSlab), map[int]changeNumber{}
	hashKey := func(key int) uint64 { return uint64(key%101) * 0x9e3779b97f4a7c15 }
	for range 100 * changesPerSlab {
		key := random.IntN(keyCount)
		var expected *change
		if number, isWritten := latest[key]; isWritten && log.isRetained(number) {
			expected = log.getChange(number)
		}
		name := []byte(strconv.Itoa(key))
		if actual, _ := log.findLatest(name, hashKey(key)); actual != expected {
			t.Fatalf("key %d has the change %v, expected %v", key, actual, expected)
		}
		latest[key] = log.next
		*log.allocateChange() = change{data: name, keyLength: int32(len(name))}
		log.indexLast(hashKey(key))
		if random.IntN(1000) == 0 {
			log.releaseBelow(log.first + changeNumber(random.IntN(int(log.next-log.first+1))))
		}
	}
}
