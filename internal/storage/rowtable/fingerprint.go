package rowtable

import (
	"hash/maphash"
	"unsafe"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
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

// ownerHash is a seeded hash of the order.KeyHash under which a proposal declares a row, so that Table.MayHaveEvicted needs
// no payload. Its high bits select a shard, and its low bits are the fingerprint.
type ownerHash uint64

var ownerSeed = maphash.MakeSeed()

func hashDeclaredKey(key order.KeyHash) ownerHash {
	return ownerHash(maphash.Comparable(ownerSeed, key))
}

func hashOwner(storageKey []byte) ownerHash {
	if len(storageKey) >= rowformat.RecordPrefixBytes && storageKey[0] == rowformat.RowRecord {
		storageKey = rowformat.GetClientKey(storageKey)
	}
	return hashDeclaredKey(order.HashKey(storageKey))
}

func (h ownerHash) getFingerprint() fingerprint { return max(fingerprint(h), 1) }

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

func (s *fingerprintShard) buildLargerCopy(set *fingerprintSet) fingerprintShard {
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
		s.slab.unmapMemory()
		s.slab.memory = nil
	}
}

// shardSlab is a mapping whose memory field is the unused rest. Shards grow at about the same time, so a slab is soon free after its first shard has moved.
type shardSlab struct {
	mapping
	shardCount int
}

// allocateSlots lets the shards of a large set share huge pages, since a probe would otherwise miss the TLB.
func (s *fingerprintSet) allocateSlots(slotCount int) ([]fingerprint, *shardSlab) {
	size := slotCount * fingerprintSize
	if isShared := s.byteCount >= 2*hugePageSize && size <= hugePageSize/4; !isShared {
		s.lastSlab = &shardSlab{mapping: mapMemory(size, false)}
	} else if s.lastSlab == nil || len(s.lastSlab.memory) < size {
		s.lastSlab = &shardSlab{mapping: mapMemory(hugePageSize, true)}
	}
	slab := s.lastSlab
	slots := unsafe.Slice((*fingerprint)(unsafe.Pointer(&slab.memory[0])), slotCount)
	slab.memory, slab.shardCount = slab.memory[size:], slab.shardCount+1
	return slots, slab
}

// fingerprintSet is a multiset of 40 bits of key hashes, in 4.7 to 6.3 bytes each. Two keys with the same bits have
// two elements, so the removal of one key never hides the other. It has one writer, which excludes the readers for a change.
type fingerprintSet struct {
	count     int
	byteCount int64
	lastSlab  *shardSlab
	shards    [1 << shardBits]fingerprintShard
}

func (s *fingerprintSet) getShard(hash ownerHash) *fingerprintShard {
	return &s.shards[hash>>(64-shardBits)]
}

func (s *fingerprintSet) containsHash(hash ownerHash) bool {
	shard, f := s.getShard(hash), hash.getFingerprint()
	return s.count > 0 && shard.count > 0 && shard.slots[shard.findSlot(f)] == f
}

func (s *fingerprintSet) containsKey(key []byte) bool {
	return s.count > 0 && s.containsHash(hashOwner(key))
}

func (s *fingerprintSet) prefetchSlot(hash ownerHash) {
	if shard := s.getShard(hash); shard.count > 0 {
		cacheline.Prefetch(&shard.slots[shard.getHomeIndex(hash.getFingerprint())])
	}
}

func (s *fingerprintSet) addHash(hash ownerHash, lock *writerLock) {
	shard, f := s.getShard(hash), hash.getFingerprint()
	if shard.isFull() {
		lock.admitReaders()
		full, larger := *shard, shard.buildLargerCopy(s)
		lock.excludeReaders()
		*shard = larger
		lock.admitReaders()
		s.byteCount += int64((len(larger.slots) - len(full.slots)) * fingerprintSize)
		full.releaseMemory()
	}
	slotIndex := shard.findSlot(f)
	if shard.isSaturated(slotIndex, f) {
		return
	}
	lock.excludeReaders()
	for ; f != 0; slotIndex++ {
		shard.slots[slotIndex], f = f, shard.slots[slotIndex]
	}
	shard.count++
	s.count++
}

// removeHash removes one element, which must exist.
func (s *fingerprintSet) removeHash(hash ownerHash, lock *writerLock) {
	shard := s.getShard(hash)
	slotIndex := shard.findSlot(hash.getFingerprint())
	if shard.isSaturated(slotIndex, hash.getFingerprint()) {
		return
	}
	lock.excludeReaders()
	for ; shard.slots[slotIndex+1] != 0 && shard.getHomeIndex(shard.slots[slotIndex+1]) <= slotIndex; slotIndex++ {
		shard.slots[slotIndex] = shard.slots[slotIndex+1]
	}
	shard.slots[slotIndex] = 0
	shard.count--
	s.count--
}

func (s *fingerprintSet) clearHashes(lock *writerLock) {
	shards := s.shards
	lock.excludeReaders()
	*s = fingerprintSet{}
	lock.admitReaders()
	for index := range shards {
		shards[index].releaseMemory()
	}
}
