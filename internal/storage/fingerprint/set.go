// Package fingerprint has compact sets of key hashes, with which a table in memory tells an evicted row from an absent one.
package fingerprint

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/offheap"
	"github.com/vurelia/onetrip/internal/platform/spinlock"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	shardBits = 8
	// A shard grows when its load reaches maxLoadPercent, which lowers the load to minLoadPercent.
	minLoadPercent, maxLoadPercent = 64, 85
	// overflowSlotCount slots follow the last home slot of a shard, so that probing does not wrap around.
	overflowSlotCount = 8
	// A fingerprint with maxCopyCount elements gains and loses none, so keys that were chosen to collide cannot lengthen the probes.
	maxCopyCount = 8
	// minMappedShardBytes is the size from which a shard is outside the Go heap.
	minMappedShardBytes = 8 << 10
)

// Hash is a seeded hash of the order.KeyHash under which a proposal declares a row, so that a search for evicted rows needs
// no payload. Its high bits select a shard, and its low bits are the fingerprint.
type Hash uint64

// SignificantBits are those of a Hash that a Set stores.
const SignificantBits Hash = (1<<shardBits-1)<<(64-shardBits) | (1<<32 - 1)

var ownerSeeds = [2]uint64{rand.Uint64(), rand.Uint64()}

// hashDeclaredKey returns the Hash of the record that key declares. It folds two products, as the runtime's portable hash does.
func hashDeclaredKey(key order.KeyHash) Hash {
	const mixingFactor = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(key)^ownerSeeds[0], uint64(key)^ownerSeeds[1])
	high, low = bits.Mul64(high^low, mixingFactor)
	return Hash(high ^ low)
}

// HashOwner returns the Hash of a row.
func HashOwner(storageKey []byte) Hash {
	if len(storageKey) >= rowformat.RecordPrefixBytes && storageKey[0] == rowformat.RowRecord {
		storageKey = rowformat.GetClientKey(storageKey)
	}
	return hashDeclaredKey(order.HashKey(storageKey))
}

func (h Hash) getFingerprint() fingerprint { return max(fingerprint(h), 1) }

// fingerprint is 0 in an empty slot.
type fingerprint uint32

const fingerprintSize = int(unsafe.Sizeof(fingerprint(0)))

// fingerprintShard is an ordered linear-probing table: its fingerprints descend, and each is at or after its home
// slot. A lookup therefore ends at the first smaller value. The last slot is always empty.
type fingerprintShard struct {
	slots            []fingerprint
	homeCount, count int
	slab             *shardSlab // has slots, unless they are in the Go heap
}

func (s *fingerprintShard) getHomeIndex(f fingerprint) int {
	return int(uint64(^f) * uint64(s.homeCount) >> 32)
}

// findSlot returns the first slot that holds f, or else the slot at which f would be inserted.
func (s *fingerprintShard) findSlot(f fingerprint) (slotIndex int) {
	for slotIndex = s.getHomeIndex(f); s.slots[slotIndex] > f; {
		slotIndex++
	}
	return slotIndex
}

// isSaturated needs the result of findSlot for f.
func (s *fingerprintShard) isSaturated(slotIndex int, f fingerprint) bool {
	return s.slots[min(slotIndex+maxCopyCount, len(s.slots))-1] == f
}

func (s *fingerprintShard) isFull() bool {
	return s.count*100 >= s.homeCount*maxLoadPercent || s.slots[len(s.slots)-2] != 0
}

// placeFingerprints calls store with the slot in s of each fingerprint of source, in order.
func (s *fingerprintShard) placeFingerprints(source []fingerprint, store func(slotIndex int, f fingerprint)) {
	slotIndex := -1
	for _, f := range source {
		if f != 0 {
			slotIndex = max(slotIndex+1, s.getHomeIndex(f))
			store(slotIndex, f)
		}
	}
}

func (s *fingerprintShard) buildLargerCopy(set *Set) fingerprintShard {
	larger := fingerprintShard{homeCount: (s.count + 2) * 100 / minLoadPercent, count: s.count}
	slotCount := larger.homeCount
	larger.placeFingerprints(s.slots, func(slotIndex int, _ fingerprint) { slotCount = max(slotCount, slotIndex+1) })
	if slotCount += overflowSlotCount; slotCount*fingerprintSize < minMappedShardBytes {
		larger.slots = make([]fingerprint, slotCount)
	} else {
		larger.slots, larger.slab = set.allocateSlots(slotCount)
	}
	larger.placeFingerprints(s.slots, func(slotIndex int, f fingerprint) { larger.slots[slotIndex] = f })
	return larger
}

func (s *fingerprintShard) releaseMemory() {
	if s.slab == nil {
		return
	}
	if s.slab.shardCount--; s.slab.shardCount == 0 {
		s.slab.Unmap()
		s.slab.Memory = nil
	}
}

// shardSlab is a mapping whose memory field is the unused rest. Shards grow at about the same time, so a slab is soon free after its first shard has moved.
type shardSlab struct {
	offheap.Mapping
	shardCount int
}

// allocateSlots lets the shards of a large set share huge pages, since a probe would otherwise miss the TLB.
func (s *Set) allocateSlots(slotCount int) ([]fingerprint, *shardSlab) {
	size := slotCount * fingerprintSize
	if isShared := s.byteCount >= 2*offheap.HugePageSize && size <= offheap.HugePageSize/4; !isShared {
		s.lastSlab = &shardSlab{Mapping: offheap.Map(size, false)}
	} else if s.lastSlab == nil || len(s.lastSlab.Memory) < size {
		s.lastSlab = &shardSlab{Mapping: offheap.Map(offheap.HugePageSize, true)}
	}
	slab := s.lastSlab
	slots := unsafe.Slice((*fingerprint)(unsafe.Pointer(&slab.Memory[0])), slotCount)
	slab.Memory, slab.shardCount = slab.Memory[size:], slab.shardCount+1
	return slots, slab
}

// Set is a multiset of 40 bits of key hashes, in 4.7 to 6.3 bytes each. Two keys with the same bits have
// two elements, so the removal of one key never hides the other. It has one writer, which excludes the readers for a change.
type Set struct {
	count     int
	byteCount int64
	lastSlab  *shardSlab
	shards    [1 << shardBits]fingerprintShard
}

// GetCount returns the number of elements.
func (s *Set) GetCount() int { return s.count }

// GetSize returns the bytes of the slots.
func (s *Set) GetSize() int64 { return s.byteCount }

func (s *Set) getShard(hash Hash) *fingerprintShard {
	return &s.shards[hash>>(64-shardBits)]
}

// ContainsHash reports whether an element has the SignificantBits of hash.
func (s *Set) ContainsHash(hash Hash) bool {
	shard, f := s.getShard(hash), hash.getFingerprint()
	return s.count > 0 && shard.count > 0 && shard.slots[shard.findSlot(f)] == f
}

// ContainsAnyRecord is ContainsHash for the records that keys declare, whose cache misses overlap.
func (s *Set) ContainsAnyRecord(keys []order.KeyHash) bool {
	s.PrefetchRecords(keys)
	return slices.ContainsFunc(keys, func(key order.KeyHash) bool { return s.ContainsHash(hashDeclaredKey(key)) })
}

// PrefetchRecords prepares for ContainsAnyRecord.
func (s *Set) PrefetchRecords(keys []order.KeyHash) {
	var burst cacheline.Burst
	for _, key := range keys {
		s.AddToBurst(&burst, hashDeclaredKey(key))
	}
	burst.PrefetchLines()
}

// AddToBurst adds the first slots of a search for hash.
func (s *Set) AddToBurst(burst *cacheline.Burst, hash Hash) {
	const probedBytes = 32
	shard := s.getShard(hash)
	burst.AddPair(cacheline.GetSliceAddress(shard.slots)+uintptr(shard.getHomeIndex(hash.getFingerprint())*fingerprintSize), probedBytes)
}

// AddHash adds one element.
func (s *Set) AddHash(hash Hash, lock *spinlock.WriterLock) {
	shard, f := s.getShard(hash), hash.getFingerprint()
	if shard.isFull() {
		lock.AdmitReaders()
		full, larger := *shard, shard.buildLargerCopy(s)
		lock.ExcludeReaders()
		*shard = larger
		lock.AdmitReaders()
		s.byteCount += int64((len(larger.slots) - len(full.slots)) * fingerprintSize)
		full.releaseMemory()
	}
	slotIndex := shard.findSlot(f)
	if shard.isSaturated(slotIndex, f) {
		return
	}
	lock.ExcludeReaders()
	for ; f != 0; slotIndex++ {
		shard.slots[slotIndex], f = f, shard.slots[slotIndex]
	}
	shard.count++
	s.count++
}

// RemoveHash removes one element, which must exist.
func (s *Set) RemoveHash(hash Hash, lock *spinlock.WriterLock) {
	shard := s.getShard(hash)
	slotIndex := shard.findSlot(hash.getFingerprint())
	if shard.isSaturated(slotIndex, hash.getFingerprint()) {
		return
	}
	lock.ExcludeReaders()
	for ; shard.slots[slotIndex+1] != 0 && shard.getHomeIndex(shard.slots[slotIndex+1]) <= slotIndex; slotIndex++ {
		shard.slots[slotIndex] = shard.slots[slotIndex+1]
	}
	shard.slots[slotIndex] = 0
	shard.count--
	s.count--
}

// ClearHashes empties the set and frees its memory.
func (s *Set) ClearHashes(lock *spinlock.WriterLock) {
	shards := s.shards
	lock.ExcludeReaders()
	*s = Set{}
	lock.AdmitReaders()
	for index := range shards {
		shards[index].releaseMemory()
	}
}
