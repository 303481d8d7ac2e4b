package versiontable

import (
	"bytes"
	"sync/atomic"
	"unsafe"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/offheap"
)

const (
	tagBits        = 31
	slotsPerBucket = 7
	bucketsPerPage = 512
	pageBytes      = bucketsPerPage * int(unsafe.Sizeof(bucket{}))
	maxPageSlots   = bucketsPerPage * slotsPerBucket * 4 / 5
)

// tag is a part of a key's hash, which is keyed, so that clients cannot choose collisions. Its high bits select a page, and
// its low bits the home bucket in that page.
type tag uint32

func getTag(hash uint64) tag { return tag(hash >> (64 - tagBits)) }

// slot packs a tag, usedBit and an address, from the high bits to the low ones.
type slot uint64

const (
	emptySlot slot = 0
	// usedBit is set by a read while the table lacks rows, and cleared when it saves the row from an eviction.
	usedBit slot = 1 << 32
)

func newSlot(t tag, a address) slot          { return slot(t)<<(64-tagBits) | slot(a) }
func (s slot) getTag() tag                   { return tag(s >> (64 - tagBits)) }
func (s slot) getAddress() address           { return address(s) }
func (s slot) replaceAddress(a address) slot { return s&^(1<<32-1) | slot(a) }

// bucket fills a cache line. A slot never moves within its page, so a concurrent search cannot pass it.
type bucket struct {
	slots [slotsPerBucket]atomic.Uint64
	// The low overflowBits of summary count the slots in later buckets whose search passes this one. A bit for each slot
	// follows, which MatchesStoredRow sets. The others are a Bloom filter
	// of the stored keys with this home that have ever lacked a slot, which saves most absent keys a search of the fingerprints.
	summary atomic.Uint64
}

const (
	overflowBits = 12
	overflowMask = 1<<overflowBits - 1
	filterShift  = overflowBits + slotsPerBucket
	matchedMask  = 1<<filterShift - 1 - overflowMask
)

func (t tag) getFilterBit() uint64 {
	return 1 << (filterShift + t/bucketsPerPage%(64-filterShift))
}

// slotLocation names a slot, unless bucket is nil.
type slotLocation struct {
	bucket *bucket
	index  int
}

func (l slotLocation) getSlot() *atomic.Uint64 { return &l.bucket.slots[l.index] }
func (l slotLocation) getMatchedBit() uint64   { return 1 << (overflowBits + l.index) }

// A page is the buckets of the tags that share their highest bits. A pointer to an array would load a further cache line for its nil check.
type page = unsafe.Pointer

func getBucket(p page, t tag, probeCount int) *bucket {
	return (*bucket)(unsafe.Add(p, (uint(t)+uint(probeCount))%bucketsPerPage*uint(unsafe.Sizeof(bucket{}))))
}

func insertInPage(p page, s slot) {
	for probeCount := 0; ; probeCount++ {
		b := getBucket(p, s.getTag(), probeCount)
		for index := range b.slots {
			if slot(b.slots[index].Load()) == emptySlot {
				b.slots[index].Store(uint64(s))
				return
			}
		}
		b.summary.Add(1)
	}
}

// directoryEntry names the page of the tags that share their depth highest bits. A page has consecutive entries, and the first has its slotCount.
type directoryEntry struct {
	page             atomic.Pointer[bucket]
	depth, slotCount int32
}

// directory maps the depth highest bits of a tag to its page.
type directory struct {
	depth   int32
	entries []directoryEntry
}

func (d *directory) getEntry(t tag) *directoryEntry { return &d.entries[t>>((tagBits-d.depth)&31)] }

// getPageEntries returns the entries of the page of t.
func (d *directory) getPageEntries(t tag) []directoryEntry {
	excessBits := (d.depth - d.getEntry(t).depth) & 31
	return d.entries[t>>((tagBits-d.depth)&31)>>excessBits<<excessBits:][:1<<excessBits]
}

func (e *directoryEntry) getPage() page { return page(e.page.Load()) }

func (e *directoryEntry) setPage(p page, depth, slotCount int32) {
	e.depth, e.slotCount = depth, slotCount
	e.page.Store((*bucket)(p))
}

// index is an extendible hash table. It grows by one page at a time, and never shrinks.
// The methods that change it need the table's mutex.
type index struct {
	arena     *arena
	directory atomic.Pointer[directory]
	// splitCount rises between the replacement of a page and the reuse of its memory.
	splitCount atomic.Uint64

	// afterMiss is nil, except in a test that changes the table during a search.
	afterMiss func()

	slabs      []offheap.Mapping
	slabMemory []byte // the unused end of the last slab
	replaced   page   // the last page that was split
}

func (x *index) initialize(a *arena) {
	d := &directory{entries: make([]directoryEntry, 1)}
	d.entries[0].setPage(page(new([bucketsPerPage]bucket)), 0, 0)
	x.arena = a
	x.directory.Store(d)
}

func (x *index) getSize() int64 { return int64(x.splitCount.Load()+1) * int64(pageBytes) }

func (x *index) getPage(t tag) page { return x.directory.Load().getEntry(t).getPage() }

// findKey returns the slot of key, with its content and its version. Otherwise it returns nil, and whether the
// home bucket's filter matches key. It needs no lock.
//
// The page that it searches may be split and reused meanwhile. Every slot in such a page has been current since
// the search began, so a match is correct. A search without a match is repeated after any split.
func (x *index) findKey(t tag, key []byte) (location *atomic.Uint64, found slot, v *version, mayBeEvicted bool) {
	for {
		splitCount := x.splitCount.Load()
		p := x.getPage(t)
		for probeCount := range bucketsPerPage {
			b := getBucket(p, t, probeCount)
			for index := range b.slots {
				if s := slot(b.slots[index].Load()); s.getTag() == t && s != emptySlot {
					if v := x.arena.getVersion(s.getAddress()); bytes.Equal(v.getKey(), key) {
						return &b.slots[index], s, v, false
					}
				}
			}
			if b.summary.Load()&overflowMask == 0 {
				break
			}
		}
		if x.afterMiss != nil {
			x.afterMiss()
		}
		// A key gains its bit before it loses its slot, so this must follow the loads of the slots.
		if mayBeEvicted = getBucket(p, t, 0).summary.Load()&t.getFilterBit() != 0; x.splitCount.Load() == splitCount {
			return nil, emptySlot, nil, mayBeEvicted
		}
	}
}

// markEvicted precedes the removal of the slot of a stored key, or replaces its insertion.
func (x *index) markEvicted(t tag) { getBucket(x.getPage(t), t, 0).summary.Or(t.getFilterBit()) }

// findAddress returns the slot that names source, with its distance from the home bucket, if there is one. It needs the mutex.
func (x *index) findAddress(t tag, source address) (location slotLocation, probeCount int) {
	p := x.getPage(t)
	for probeCount = range bucketsPerPage {
		b := getBucket(p, t, probeCount)
		for index := range b.slots {
			if slot(b.slots[index].Load()).getAddress() == source {
				return slotLocation{b, index}, probeCount
			}
		}
		if b.summary.Load()&overflowMask == 0 {
			break
		}
	}
	return slotLocation{}, 0
}

// removeSlot needs the results of findAddress.
func (x *index) removeSlot(t tag, location slotLocation, probeCount int) {
	first := &x.directory.Load().getPageEntries(t)[0]
	if location.getSlot().Store(uint64(emptySlot)); location.bucket.summary.Load()&location.getMatchedBit() != 0 {
		location.bucket.summary.And(^location.getMatchedBit())
	}
	for passedCount := range probeCount {
		getBucket(first.getPage(), t, passedCount).summary.Add(^uint64(0))
	}
	first.slotCount--
}

// insertSlot needs a key that has no slot.
func (x *index) insertSlot(s slot) {
	first := &x.directory.Load().getPageEntries(s.getTag())[0]
	insertInPage(first.getPage(), s)
	if first.slotCount++; first.slotCount >= maxPageSlots {
		x.splitPage(s.getTag(), first.getPage(), first.depth)
	}
}

// splitPage replaces full, the page of t, by two. Each inherits its filters.
func (x *index) splitPage(t tag, full page, depth int32) {
	halves, slotCounts := [2]page{x.allocatePage(full), x.allocatePage(full)}, [2]int32{}
	for bucketIndex := range bucketsPerPage {
		b := getBucket(full, 0, bucketIndex)
		for index := range b.slots {
			if s := slot(b.slots[index].Load()); s != emptySlot {
				half := s.getTag() >> (tagBits - depth - 1) & 1
				insertInPage(halves[half], s)
				slotCounts[half]++
			}
		}
	}
	d := x.directory.Load()
	if depth == d.depth {
		doubled := &directory{d.depth + 1, make([]directoryEntry, 2*len(d.entries))}
		for index := range doubled.entries {
			entry := &d.entries[index/2]
			doubled.entries[index].setPage(entry.getPage(), entry.depth, entry.slotCount)
		}
		d = doubled
		x.directory.Store(d)
	}
	entries := d.getPageEntries(t)
	for index := range entries {
		half := 2 * index / len(entries)
		entries[index].setPage(halves[half], depth+1, slotCounts[half])
	}
	x.splitCount.Add(1)
	x.replaced = full
}

// allocatePage returns a page without slots, and with the filters of parent.
func (x *index) allocatePage(parent page) (p page) {
	isReused := x.replaced != nil
	if p, x.replaced = x.replaced, nil; !isReused {
		if len(x.slabMemory) == 0 {
			slab := x.arena.acquireMemory(offheap.HugePageSize)
			x.slabs, x.slabMemory = append(x.slabs, slab), slab.Memory
		}
		clear(x.slabMemory[:pageBytes])
		p, x.slabMemory = page(&x.slabMemory[0]), x.slabMemory[pageBytes:]
	}
	for bucketIndex := range bucketsPerPage {
		b := getBucket(p, 0, bucketIndex)
		for index := 0; index < slotsPerBucket && isReused; index++ { // A reader may be in the page, and must see no torn slot.
			b.slots[index].Store(uint64(emptySlot))
		}
		b.summary.Store(getBucket(parent, 0, bucketIndex).summary.Load() &^ (overflowMask | matchedMask))
	}
	return p
}

// takeSlabs ends the use of the index, and returns its memory.
func (x *index) takeSlabs() (slabs []offheap.Mapping) {
	slabs, x.slabs = x.slabs, nil
	return slabs
}

// prefetchBucket starts to load the home bucket of t. It does not access the page.
func (x *index) prefetchBucket(t tag) {
	cacheline.PrefetchBytes(page(getBucket(x.getPage(t), t, 0)), 1)
}

// prefetchVersion follows prefetchBucket, and starts to load what a search for t will probably read next.
func (x *index) prefetchVersion(t tag) {
	b := getBucket(x.getPage(t), t, 0)
	for index := range b.slots {
		if s := slot(b.slots[index].Load()); s.getTag() == t && s != emptySlot {
			x.arena.prefetchVersion(s.getAddress())
			return
		}
	}
	x.prefetchOverflow(t)
}

// prefetchOverflow follows prefetchBucket, and starts to load the next bucket if a search for t can reach it.
func (x *index) prefetchOverflow(t tag) {
	if p := x.getPage(t); getBucket(p, t, 0).summary.Load()&overflowMask > 0 {
		cacheline.Prefetch(getBucket(p, t, 1))
	}
}
