package command

import (
	"math/bits"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// minBucketSortCount is the number of hashes from which a bucket sort is faster than a comparison sort.
const minBucketSortCount = 128

// hashDistinctKeys returns the distinct hashes of keys, in ascending order.
func hashDistinctKeys(keys [][]byte) []order.KeyHash {
	hashes := make([]order.KeyHash, len(keys))
	for index, key := range keys {
		hashes[index] = order.HashKey(key)
	}
	if len(hashes) < minBucketSortCount {
		return sortDistinct(hashes)
	}
	return slices.Compact(sortByBuckets(hashes))
}

// sortByBuckets returns a sorted copy of hashes, in linear time if they are uniformly distributed.
func sortByBuckets(hashes []order.KeyHash) []order.KeyHash {
	bucketBits := bits.Len(uint(len(hashes)))
	offsets, shift := make([]int32, 1<<bucketBits), 64-bucketBits
	for _, hash := range hashes {
		offsets[hash>>shift]++
	}
	var start int32
	for bucket, count := range offsets {
		offsets[bucket], start = start, start+count
	}
	sorted := make([]order.KeyHash, len(hashes))
	for _, hash := range hashes {
		sorted[offsets[hash>>shift]] = hash
		offsets[hash>>shift]++
	}
	start = 0
	for _, end := range offsets {
		if end-start > 1 {
			slices.Sort(sorted[start:end])
		}
		start = end
	}
	return sorted
}
