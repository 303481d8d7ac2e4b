// Package hashindex maps 64-bit hashes to pointers. Unlike a Go map, it reads one cache line for most
// operations, and that line can be prefetched.
package hashindex

import (
	"iter"
	"math/bits"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

const (
	minSlotCount = 64
	// The slots double when more than 1/growthDivisor are used, and halve when fewer than 1/shrinkDivisor are.
	growthDivisor, shrinkDivisor = 2, 32
	// mixingFactor is odd, and has no pattern in its bits.
	mixingFactor = 0x9e3779b97f4a7c15
)

type slot[T any] struct {
	hash  uint64
	value *T // nil in an empty slot
}

// Index is a linear-probing table. Several values may have one hash.
type Index[T any] struct {
	slots      []slot[T] // a power of two
	valueCount int
	seed       uint64
}

// New returns an empty Index. A random seed keeps clients from choosing hashes that share a slot.
func New[T any](seed uint64) Index[T] {
	return Index[T]{slots: make([]slot[T], minSlotCount), seed: seed}
}

// GetCount returns the number of values.
func (x *Index[T]) GetCount() int { return x.valueCount }

// SelectSlot maps hash to one of slotCount slots, which must be a power of two.
func SelectSlot(hash, seed uint64, slotCount int) int {
	high, low := bits.Mul64(hash^seed, mixingFactor)
	return int(high^low) & (slotCount - 1)
}

func (x *Index[T]) getHomeIndex(hash uint64) int { return SelectSlot(hash, x.seed, len(x.slots)) }

func (x *Index[T]) getNextIndex(index int) int { return (index + 1) & (len(x.slots) - 1) }

// Prefetch starts to load the slot of hash.
func (x *Index[T]) Prefetch(hash uint64) { cacheline.Prefetch(&x.slots[x.getHomeIndex(hash)]) }

// GetHomeAddress returns the address of that slot, for a cacheline.Burst.
func (x *Index[T]) GetHomeAddress(hash uint64) uintptr {
	return cacheline.GetAddress(&x.slots[x.getHomeIndex(hash)])
}

// Find returns a value with hash that satisfies isMatch, or nil. A nil isMatch accepts any.
func (x *Index[T]) Find(hash uint64, isMatch func(*T) bool) *T {
	return x.findSlot(hash, isMatch).value
}

// findSlot returns the slot of a matching value, or else the empty one where hash belongs.
func (x *Index[T]) findSlot(hash uint64, isMatch func(*T) bool) *slot[T] {
	for index := x.getHomeIndex(hash); ; index = x.getNextIndex(index) {
		if s := &x.slots[index]; s.value == nil || s.hash == hash && (isMatch == nil || isMatch(s.value)) {
			return s
		}
	}
}

// Insert adds value, which must not be nil.
func (x *Index[T]) Insert(hash uint64, value *T) {
	x.fillSlot(slot[T]{hash, value})
	if x.valueCount++; x.valueCount > len(x.slots)/growthDivisor {
		x.resizeSlots(2 * len(x.slots))
	}
}

func (x *Index[T]) fillSlot(added slot[T]) {
	index := x.getHomeIndex(added.hash)
	for x.slots[index].value != nil {
		index = x.getNextIndex(index)
	}
	x.slots[index] = added
}

// Remove deletes value, if it is present with hash.
func (x *Index[T]) Remove(hash uint64, value *T) {
	vacantIndex := x.getHomeIndex(hash)
	for ; x.slots[vacantIndex] != (slot[T]{hash, value}); vacantIndex = x.getNextIndex(vacantIndex) {
		if x.slots[vacantIndex].value == nil {
			return
		}
	}
	// The following slots shift backward, so that probing needs no tombstones.
	mask := len(x.slots) - 1
	for index := x.getNextIndex(vacantIndex); x.slots[index].value != nil; index = x.getNextIndex(index) {
		if (index-x.getHomeIndex(x.slots[index].hash))&mask >= (index-vacantIndex)&mask {
			x.slots[vacantIndex], vacantIndex = x.slots[index], index
		}
	}
	x.slots[vacantIndex] = slot[T]{}
	if x.valueCount--; x.valueCount < len(x.slots)/shrinkDivisor && len(x.slots) > minSlotCount {
		x.resizeSlots(len(x.slots) / 2)
	}
}

// Clear removes all values, in time proportional to their number.
func (x *Index[T]) Clear() {
	if x.valueCount < len(x.slots)/shrinkDivisor {
		x.slots = make([]slot[T], minSlotCount)
	}
	clear(x.slots)
	x.valueCount = 0
}

func (x *Index[T]) resizeSlots(slotCount int) {
	previous := x.slots
	x.slots = make([]slot[T], slotCount)
	for _, s := range previous {
		if s.value != nil {
			x.fillSlot(s)
		}
	}
}

// All yields the values in no particular order. The Index must not change meanwhile.
func (x *Index[T]) All() iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, s := range x.slots {
			if s.value != nil && !yield(s.value) {
				return
			}
		}
	}
}
