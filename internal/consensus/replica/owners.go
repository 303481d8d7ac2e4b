package replica

import (
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/hashindex"
)

// Most keys have one pending proposal, their owner, and need no queue. Such a key costs one cache line when the
// proposal arrives, and nothing when it is resolved. See journal/design/key-owners.md.

const (
	// bucketLength makes an ownerBucket fill a cache line.
	bucketLength = 5
	// The buckets double above keysPerBucket pending keys each, up to maxBucketCount. A key that finds its bucket full gets a queue.
	keysPerBucket, maxBucketCount = 2, 1 << 16
)

// arrivalNumber counts the enqueued proposals from 1. The table is rebuilt before it wraps.
type arrivalNumber uint32

// ownerBucket has a free slot wherever the number is not that of a pending proposal. No hash occurs twice.
type ownerBucket struct {
	hashes  [bucketLength]order.KeyHash
	numbers [bucketLength]arrivalNumber
	// stateCount is the number of the bucket's keys that have a keyState, which supersedes their slot.
	stateCount uint32
}

// ownerTable maps keys to their owners.
type ownerTable struct {
	buckets []ownerBucket // a power of two
	seed    uint64
	// arrivals has the proposals from firstNumber on. The element of a resolved one is zero.
	arrivals       []queuedProposal
	arrivalStorage []queuedProposal
	firstNumber    arrivalNumber
}

func (t *ownerTable) getBucket(hash order.KeyHash) *ownerBucket {
	return &t.buckets[hashindex.SelectSlot(uint64(hash), t.seed, len(t.buckets))]
}

func (t *ownerTable) addArrival(added queuedProposal) arrivalNumber {
	t.arrivals = appendToQueue(t.arrivals, &t.arrivalStorage, added)
	return t.firstNumber + arrivalNumber(len(t.arrivals)-1)
}

// removeArrival frees all slots with number.
func (t *ownerTable) removeArrival(number arrivalNumber) {
	t.arrivals[number-t.firstNumber] = queuedProposal{}
	for len(t.arrivals) > 0 && t.arrivals[0].proposal == nil {
		t.arrivals, t.firstNumber = t.arrivals[1:], t.firstNumber+1
	}
}

// getArrival returns a queue of only the pending proposal with number, or nil.
func (t *ownerTable) getArrival(number arrivalNumber) []queuedProposal {
	if index := uint(number - t.firstNumber); index < uint(len(t.arrivals)) && t.arrivals[index].proposal != nil {
		return t.arrivals[index : index+1]
	}
	return nil
}

// findOwner returns the result of getArrival for the owner of hash.
func (t *ownerTable) findOwner(bucket *ownerBucket, hash order.KeyHash) []queuedProposal {
	if index := slices.Index(bucket.hashes[:], hash); index >= 0 {
		return t.getArrival(bucket.numbers[index])
	}
	return nil
}

// claimKey makes number the owner of hash, unless that has an owner or bucket is full.
func (t *ownerTable) claimKey(bucket *ownerBucket, hash order.KeyHash, number arrivalNumber) (isClaimed bool) {
	index := slices.Index(bucket.hashes[:], hash)
	if index < 0 {
		index = t.selectFreeSlot(bucket)
	}
	if isClaimed = t.getArrival(bucket.numbers[index]) == nil; isClaimed {
		bucket.hashes[index], bucket.numbers[index] = hash, number
	}
	return isClaimed
}

// selectFreeSlot returns any slot if bucket is full. The oldest is nearly always free, and is found without a branch.
func (t *ownerTable) selectFreeSlot(bucket *ownerBucket) int {
	oldest := uint64(math.MaxUint64)
	for index, number := range &bucket.numbers {
		oldest = min(oldest, uint64(number)<<8|uint64(index))
	}
	if t.getArrival(arrivalNumber(oldest>>8)) == nil {
		return int(uint8(oldest))
	}
	return max(slices.IndexFunc(bucket.numbers[:], func(number arrivalNumber) bool { return t.getArrival(number) == nil }), 0)
}
