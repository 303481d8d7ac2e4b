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
	// overflowCount is the number of slots in later buckets whose search passes this one.
	overflowCount atomic.Int64
}

// page has the slots of the tags that share their depth highest bits.
type page struct {
	buckets          unsafe.Pointer // a pointer to an array would load a further cache line for its nil check
	depth, slotCount int
}

func getBucket(buckets unsafe.Pointer, t tag, probeCount int) *bucket {
	return (*bucket)(unsafe.Add(buckets, (uint(t)+uint(probeCount))%bucketsPerPage*uint(unsafe.Sizeof(bucket{}))))
}

func (p *page) insertSlot(s slot) {
	p.slotCount++
	for probeCount := 0; ; probeCount++ {
		b := getBucket(p.buckets, s.getTag(), probeCount)
		for index := range b.slots {
			if slot(b.slots[index].Load()) == emptySlot {
				b.slots[index].Store(uint64(s))
				return
			}
		}
		b.overflowCount.Add(1)
	}
}

// directory maps the depth highest bits of a tag to its page.
type directory struct {
	depth int
	// buckets repeats the field of each element of pages, which saves readers a cache miss.
	buckets []atomic.Pointer[bucket]
	pages   []*page
}

func (d *directory) getEntry(t tag) int { return int(t >> ((tagBits - d.depth) & 31)) }

func (d *directory) setPage(entry int, p *page) {
	d.pages[entry] = p
	d.buckets[entry].Store((*bucket)(p.buckets))
}

func newDirectory(depth int) *directory {
	return &directory{depth, make([]atomic.Pointer[bucket], 1<<depth), make([]*page, 1<<depth)}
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
	slabMemory []byte         // the unused end of the last slab
	replaced   unsafe.Pointer // the buckets of the last page that was split
}

func (x *index) initialize(a *arena) {
	d := newDirectory(0)
	d.setPage(0, &page{buckets: unsafe.Pointer(new([bucketsPerPage]bucket))})
	x.arena = a
	x.directory.Store(d)
}

func (x *index) getSize() int64 { return int64(x.splitCount.Load()+1) * int64(pageBytes) }

func (x *index) getBuckets(t tag) unsafe.Pointer {
	d := x.directory.Load()
	return unsafe.Pointer(d.buckets[d.getEntry(t)].Load())
}

func (x *index) getPage(t tag) *page {
	d := x.directory.Load()
	return d.pages[d.getEntry(t)]
}

// findKey returns the slot of key, with its content and its version, or else zeros. It needs no lock.
//
// The page that it searches may be split and reused meanwhile. Every slot in such a page has been current since
// the search began, so a match is correct. A search without a match is repeated after any split.
func (x *index) findKey(t tag, key []byte) (*atomic.Uint64, slot, *version) {
	for {
		splitCount := x.splitCount.Load()
		buckets := x.getBuckets(t)
		for probeCount := range bucketsPerPage {
			b := getBucket(buckets, t, probeCount)
			for index := range b.slots {
				if s := slot(b.slots[index].Load()); s.getTag() == t && s != emptySlot {
					if v := x.arena.getVersion(s.getAddress()); bytes.Equal(v.getKey(), key) {
						return &b.slots[index], s, v
					}
				}
			}
			if b.overflowCount.Load() == 0 {
				break
			}
		}
		if x.afterMiss != nil {
			x.afterMiss()
		}
		if x.splitCount.Load() == splitCount {
			return nil, emptySlot, nil
		}
	}
}

// findAddress returns the slot that names source, with its distance from the home bucket, or else nil. It needs the mutex.
func (x *index) findAddress(t tag, source address) (location *atomic.Uint64, probeCount int) {
	buckets := x.getBuckets(t)
	for probeCount = range bucketsPerPage {
		b := getBucket(buckets, t, probeCount)
		for index := range b.slots {
			if slot(b.slots[index].Load()).getAddress() == source {
				return &b.slots[index], probeCount
			}
		}
		if b.overflowCount.Load() == 0 {
			break
		}
	}
	return nil, 0
}

// removeSlot needs the results of findAddress.
func (x *index) removeSlot(t tag, location *atomic.Uint64, probeCount int) {
	p := x.getPage(t)
	location.Store(uint64(emptySlot))
	for passedCount := range probeCount {
		getBucket(p.buckets, t, passedCount).overflowCount.Add(-1)
	}
	p.slotCount--
}

// insertSlot needs a key that has no slot.
func (x *index) insertSlot(s slot) {
	p := x.getPage(s.getTag())
	if p.insertSlot(s); p.slotCount >= maxPageSlots {
		x.splitPage(s.getTag(), p)
	}
}

// splitPage replaces full, the page of t, by two.
func (x *index) splitPage(t tag, full *page) {
	halves := [2]*page{{buckets: x.allocateBuckets(), depth: full.depth + 1}, {buckets: x.allocateBuckets(), depth: full.depth + 1}}
	for bucketIndex := range bucketsPerPage {
		b := getBucket(full.buckets, 0, bucketIndex)
		for index := range b.slots {
			if s := slot(b.slots[index].Load()); s != emptySlot {
				halves[s.getTag()>>(tagBits-full.depth-1)&1].insertSlot(s)
			}
		}
	}
	d := x.directory.Load()
	if full.depth == d.depth {
		doubled := newDirectory(d.depth + 1)
		for entry := range doubled.pages {
			doubled.setPage(entry, d.pages[entry/2])
		}
		d = doubled
		x.directory.Store(d)
	}
	entryCount := 1 << (d.depth - full.depth)
	for offset := range entryCount {
		d.setPage(d.getEntry(t)&^(entryCount-1)+offset, halves[2*offset/entryCount])
	}
	x.splitCount.Add(1)
	x.replaced = full.buckets
}

// allocateBuckets returns the empty buckets of a page.
func (x *index) allocateBuckets() (buckets unsafe.Pointer) {
	if buckets, x.replaced = x.replaced, nil; buckets != nil {
		for bucketIndex := range bucketsPerPage { // A reader may be in the page, and must see no torn slot.
			b := getBucket(buckets, 0, bucketIndex)
			for index := range b.slots {
				b.slots[index].Store(uint64(emptySlot))
			}
			b.overflowCount.Store(0)
		}
		return buckets
	}
	if len(x.slabMemory) == 0 {
		slab := x.arena.acquireMemory(offheap.HugePageSize)
		x.slabs, x.slabMemory = append(x.slabs, slab), slab.Memory
	}
	clear(x.slabMemory[:pageBytes])
	buckets, x.slabMemory = unsafe.Pointer(&x.slabMemory[0]), x.slabMemory[pageBytes:]
	return buckets
}

// takeSlabs ends the use of the index, and returns its memory.
func (x *index) takeSlabs() (slabs []offheap.Mapping) {
	slabs, x.slabs = x.slabs, nil
	return slabs
}

// prefetchBucket starts to load the home bucket of t. It does not access the page.
func (x *index) prefetchBucket(t tag) { cacheline.Prefetch(getBucket(x.getBuckets(t), t, 0)) }

// prefetchVersion follows prefetchBucket, and starts to load the version that a search for t will probably read.
func (x *index) prefetchVersion(t tag) {
	buckets := x.getBuckets(t)
	b := getBucket(buckets, t, 0)
	for index := range b.slots {
		if s := slot(b.slots[index].Load()); s.getTag() == t && s != emptySlot {
			x.arena.prefetchVersion(s.getAddress())
			return
		}
	}
	if b.overflowCount.Load() > 0 {
		cacheline.Prefetch(getBucket(buckets, t, 1))
	}
}
