package scheduler

import (
	"math"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/hashindex"
	"github.com/vurelia/onetrip/internal/platform/slab"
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

// pendingProposal has the parts of an Arrival that no key queue needs.
type pendingProposal[P any] struct {
	queue    [1]Item // of each key that it owns
	proposal *P
	keys     []order.KeyHash
}

// ownerTable maps keys to their owners.
type ownerTable[P any] struct {
	buckets []ownerBucket // a power of two
	seed    uint64
	// arrivals has the proposals from firstNumber on. The element of a resolved one is zero.
	arrivals       []pendingProposal[P]
	arrivalStorage []pendingProposal[P]
	firstNumber    arrivalNumber
}

func (t *ownerTable[P]) getBucket(hash order.KeyHash) *ownerBucket {
	return &t.buckets[hashindex.SelectSlot(uint64(hash), t.seed, len(t.buckets))]
}

func (t *ownerTable[P]) addArrival(added *Arrival[P]) arrivalNumber {
	t.arrivals = slab.AppendToQueue(t.arrivals, &t.arrivalStorage, pendingProposal[P]{[1]Item{added.Item}, added.Proposal, added.Keys})
	return t.firstNumber + arrivalNumber(len(t.arrivals)-1)
}

// removeArrival frees all slots with number.
func (t *ownerTable[P]) removeArrival(number arrivalNumber) {
	t.arrivals[number-t.firstNumber] = pendingProposal[P]{}
	for len(t.arrivals) > 0 && t.arrivals[0].queue[0].Entry == nil {
		t.arrivals, t.firstNumber = t.arrivals[1:], t.firstNumber+1
	}
}

// findArrival returns the pending proposal with number, or nil.
func (t *ownerTable[P]) findArrival(number arrivalNumber) *pendingProposal[P] {
	if index := uint(number - t.firstNumber); index < uint(len(t.arrivals)) && t.arrivals[index].queue[0].Entry != nil {
		return &t.arrivals[index]
	}
	return nil
}

// findOwner returns a queue of only the owner of hash, or nil.
func (t *ownerTable[P]) findOwner(bucket *ownerBucket, hash order.KeyHash) []Item {
	if index := slices.Index(bucket.hashes[:], hash); index >= 0 {
		if owner := t.findArrival(bucket.numbers[index]); owner != nil {
			return owner.queue[:]
		}
	}
	return nil
}

// claimKey makes number the owner of hash, unless that has an owner or bucket is full.
func (t *ownerTable[P]) claimKey(bucket *ownerBucket, hash order.KeyHash, number arrivalNumber) (isClaimed bool) {
	index := slices.Index(bucket.hashes[:], hash)
	if index < 0 {
		index = t.selectFreeSlot(bucket)
	}
	if isClaimed = t.findArrival(bucket.numbers[index]) == nil; isClaimed {
		bucket.hashes[index], bucket.numbers[index] = hash, number
	}
	return isClaimed
}

// selectFreeSlot returns any slot if bucket is full. The oldest is nearly always free, and is found without a branch.
func (t *ownerTable[P]) selectFreeSlot(bucket *ownerBucket) int {
	oldest := uint64(math.MaxUint64)
	for index, number := range &bucket.numbers {
		oldest = min(oldest, uint64(number)<<8|uint64(index))
	}
	if t.findArrival(arrivalNumber(oldest>>8)) == nil {
		return int(uint8(oldest))
	}
	return max(slices.IndexFunc(bucket.numbers[:], func(number arrivalNumber) bool { return t.findArrival(number) == nil }), 0)
}
