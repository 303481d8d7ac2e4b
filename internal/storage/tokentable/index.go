package tokentable

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// A hash selects a shard with 10 bits, and an entry holds 42 more. Among 80 million tokens, one lookup of an
// absent token in 56 million therefore finds an entry.
const (
	shardBits = 10
	groupBits = 22
	groupMask = 1<<groupBits - 1

	// A shard is rebuilt at a load factor of 7/8, to one of 5/8.
	maxLoadEighths, minLoadEighths = 7, 5
	entrySize                      = 8
	// minMappedEntryCount is the capacity from which a shard is outside the Go heap.
	minMappedEntryCount = 1024
)

// groupNumber identifies a group in the index. It is not zero.
type groupNumber uint32

// entry is a fingerprint above a groupNumber, or zero in an empty slot.
type entry uint64

// index is a multimap from the hashes of keys to the groups that hold their records. It is safe for concurrent use.
type index struct {
	shards        [1 << shardBits]shard // first, so that each fills one cache line
	multiplier    uint64                // random, so that clients cannot aim at one shard
	sizeBytes     atomic.Int64          // of the entries in memory
	evictionCount atomic.Uint32         // selects the next shard to evict
	fileSystem    vfs.FS
	directory     string
}

// shard is a hash table with linear probing and any capacity. Unless that is zero, it has an empty slot.
type shard struct {
	mutex      sync.Mutex
	entries    []entry
	entryCount int
	// address and capacity describe entries for a prefetch, which takes no lock and tolerates a mismatched pair.
	address, capacity atomic.Uintptr
	file              *shardFile // nil until the first eviction
}

func newIndex(fileSystem vfs.FS, directory string) *index {
	return &index{multiplier: rand.Uint64() | 1, fileSystem: fileSystem, directory: directory}
}

func (s *shard) hasEvictedEntries() bool { return s.file != nil && len(s.file.lastEntries) > 0 }

func (x *index) splitHash(hash uint64) (shardIndex int, fingerprint entry) {
	hash *= x.multiplier
	return int(hash >> (64 - shardBits)), entry(hash<<shardBits) &^ groupMask
}

// lockShard returns the locked shard of hash, and its fingerprint.
func (x *index) lockShard(hash uint64) (*shard, entry) {
	shardIndex, fingerprint := x.splitHash(hash)
	s := &x.shards[shardIndex]
	s.mutex.Lock()
	return s, fingerprint
}

// getHomeIndex is monotonic in the fingerprint, so a rebuild accesses memory sequentially.
func (s *shard) getHomeIndex(e entry) int { return int(e.scaleFingerprint(uint64(len(s.entries)))) }

func (e entry) scaleFingerprint(capacity uint64) uint64 {
	homeIndex, _ := bits.Mul64(uint64(e&^groupMask), capacity)
	return homeIndex
}

func (s *shard) setEntries(entries []entry) {
	s.entries, s.entryCount = entries, 0
	s.address.Store(cacheline.GetSliceAddress(entries))
	s.capacity.Store(uintptr(len(entries)))
}

func (s *shard) getNextIndex(slotIndex int) int {
	if slotIndex+1 == len(s.entries) {
		return 0
	}
	return slotIndex + 1
}

func (s *shard) insertEntry(e entry) {
	for slotIndex := s.getHomeIndex(e); s.entries[slotIndex] != e; slotIndex = s.getNextIndex(slotIndex) {
		if s.entries[slotIndex] == 0 {
			s.entries[slotIndex] = e
			s.entryCount++
			return
		}
	}
}

// prefetchHashes starts to load the first entries of a search for each of hashes.
func (x *index) prefetchHashes(hashes []uint64) {
	const probedBytes = 12 * entrySize
	var burst cacheline.Burst
	for _, hash := range hashes {
		shardIndex, _ := x.splitHash(hash)
		burst.AddLine(cacheline.GetAddress(&x.shards[shardIndex]))
	}
	burst.PrefetchLines()
	for _, hash := range hashes {
		shardIndex, fingerprint := x.splitHash(hash)
		s := &x.shards[shardIndex]
		burst.AddRange(s.address.Load()+entrySize*uintptr(fingerprint.scaleFingerprint(uint64(s.capacity.Load()))), probedBytes)
	}
	burst.PrefetchLines()
}

// findGroups returns the groups that may hold a key with this hash, each at least once.
func (x *index) findGroups(hash uint64, canReadFile bool) (numbers []groupNumber, err error) {
	s, fingerprint := x.lockShard(hash)
	defer s.mutex.Unlock()
	for slotIndex := s.getHomeIndex(fingerprint); s.entryCount > 0 && s.entries[slotIndex] != 0; slotIndex = s.getNextIndex(slotIndex) {
		if e := s.entries[slotIndex]; e&^groupMask == fingerprint {
			numbers = append(numbers, groupNumber(e&groupMask))
		}
	}
	switch {
	case !s.hasEvictedEntries():
		return numbers, nil
	case !canReadFile:
		return nil, errNotResident
	}
	return s.file.appendGroups(numbers, fingerprint)
}

func (x *index) insertHashes(hashes []uint64, number groupNumber) {
	for group := range slices.Chunk(hashes, prefetchCount) {
		x.prefetchHashes(group)
		for _, hash := range group {
			s, fingerprint := x.lockShard(hash)
			x.growShard(s, 1)
			s.insertEntry(fingerprint | entry(number))
			s.mutex.Unlock()
		}
	}
}

// updateShards calls update with each shard in turn, locked.
func (x *index) updateShards(update func(*shard)) {
	for shardIndex := range x.shards {
		s := &x.shards[shardIndex]
		s.mutex.Lock()
		update(s)
		s.mutex.Unlock()
	}
}

// growShard gives s the capacity for addedCount more entries.
func (x *index) growShard(s *shard, addedCount int) {
	if 8*(s.entryCount+addedCount) > maxLoadEighths*len(s.entries) {
		x.rebuildShard(s, s.entryCount+addedCount)
	}
}

// removeGroups removes the entries of the groups that isRemoved selects, and shrinks the shards.
func (x *index) removeGroups(isRemoved func(groupNumber) bool) (err error) {
	isRemovedEntry := func(e entry) bool { return isRemoved(groupNumber(e & groupMask)) }
	x.updateShards(func(s *shard) {
		for slotIndex, e := range s.entries {
			if e != 0 && isRemovedEntry(e) {
				s.entries[slotIndex] = 0
				s.entryCount--
			}
		}
		x.rebuildShard(s, s.entryCount)
		if err == nil && s.hasEvictedEntries() {
			err = s.file.rewriteEntries(func(stored []entry) []entry { return slices.DeleteFunc(stored, isRemovedEntry) })
		}
	})
	return err
}

func (x *index) freeShards() {
	x.updateShards(func(s *shard) {
		x.freeShard(s)
		s.file = nil
	})
}

func (x *index) freeShard(s *shard) {
	x.sizeBytes.Add(-entrySize * int64(len(s.entries)))
	freeEntries(s.entries)
	s.setEntries(nil)
}

// rebuildShard moves the entries of s to a table that is sized for entryCount.
func (x *index) rebuildShard(s *shard, entryCount int) {
	previous := s.entries
	s.setEntries(allocateEntries((8*entryCount + minLoadEighths - 1) / minLoadEighths))
	for _, e := range previous {
		if e != 0 {
			s.insertEntry(e)
		}
	}
	x.sizeBytes.Add(entrySize * int64(len(s.entries)-len(previous)))
	freeEntries(previous)
}

// allocateEntries panics if the operating system has no memory, as the Go allocator does.
func allocateEntries(count int) []entry {
	if count < minMappedEntryCount {
		return make([]entry, count)
	}
	memory, err := unix.Mmap(-1, 0, count*entrySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("tokentable: map %d bytes: %v", count*entrySize, err))
	}
	clear(memory) // A first access that reads would map the zero page, and cost a second fault and a TLB shootdown.
	return unsafe.Slice((*entry)(unsafe.Pointer(&memory[0])), count)
}

func freeEntries(entries []entry) {
	if len(entries) < minMappedEntryCount {
		return
	}
	if err := unix.Munmap(unsafe.Slice((*byte)(unsafe.Pointer(&entries[0])), len(entries)*entrySize)); err != nil {
		panic(fmt.Sprintf("tokentable: unmap %d bytes: %v", len(entries)*entrySize, err))
	}
}
