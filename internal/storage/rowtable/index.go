package rowtable

import (
	"sync/atomic"
	"unsafe"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/platform/offheap"
	"github.com/vurelia/onetrip/internal/platform/spinlock"
)

const (
	tagBits       = 31
	pageSlotCount = 4096
	pageBytes     = 8 * pageSlotCount
	maxPageRows   = pageSlotCount * 3 / 4
)

// keyHash is a result of rowkey.HashKey.
type keyHash uint64

func (h keyHash) getTag() tag { return tag(h >> (64 - tagBits)) }

// tag is a key's hash. Its high bits select a page, and its low bits the home slot in that page.
type tag uint32

func (t tag) getHomeIndex() int { return int(t % pageSlotCount) }

func getNextIndex(slotIndex int) int { return (slotIndex + 1) % pageSlotCount }

// slot packs a tag, usedBit and an address, from the high bits to the low ones.
type slot uint64

const (
	emptySlot slot = 0 // no row has address 0
	// usedBit is set by Get, and cleared when it saves the row from an eviction.
	usedBit slot = 1 << 32
)

func newSlot(t tag, a address) slot { return slot(t)<<(64-tagBits) | slot(a) }
func (s slot) getTag() tag          { return tag(s >> (64 - tagBits)) }
func (s slot) getAddress() address  { return address(s) }
func (s slot) wasUsed() bool        { return s&usedBit != 0 }

// page is a linear-probing table of the tags that share their depth highest bits. Its slots are
// read atomically because Get sets usedBit while the writer reads them without the mutex.
type page struct {
	// slots is a slice because the nil check of a pointer to an array would load a further cache line.
	slots    []uint64
	depth    int
	rowCount int
	// matched has the slots whose rows passed MatchesRow since ResetMatches, or is nil. It needs the table's mutex.
	matched *slotSet
}

func (p *page) getSlot(slotIndex int) slot    { return slot(atomic.LoadUint64(&p.slots[slotIndex])) }
func (p *page) setSlot(slotIndex int, s slot) { p.slots[slotIndex] = uint64(s) }

// findAddress returns the slot of a live row.
func (p *page) findAddress(t tag, a address) (slotIndex int) {
	for slotIndex = t.getHomeIndex(); p.getSlot(slotIndex).getAddress() != a; {
		slotIndex = getNextIndex(slotIndex)
	}
	return slotIndex
}

// removeSlot shifts the following slots backward, so that probing needs no tombstones.
func (p *page) removeSlot(vacantIndex int) {
	for slotIndex := getNextIndex(vacantIndex); p.getSlot(slotIndex) != emptySlot; slotIndex = getNextIndex(slotIndex) {
		s := p.getSlot(slotIndex)
		if uint(slotIndex-s.getTag().getHomeIndex())%pageSlotCount >= uint(slotIndex-vacantIndex)%pageSlotCount {
			p.setSlot(vacantIndex, s)
			p.matched.removeSlot(vacantIndex)
			vacantIndex = slotIndex
		}
	}
	p.setSlot(vacantIndex, emptySlot)
	p.matched.removeSlot(vacantIndex)
	p.rowCount--
}

// index is an extendible hash table. It grows by one page at a time, and never shrinks.
type index struct {
	directory []*page // by the depth highest bits of a tag
	depth     int
	pageCount int

	// Pages past the first are allocated from slabs.
	slabs      []offheap.Mapping
	slabMemory []byte // the unused end of the last slab
	spare      *page  // the last page that was split
}

func newIndex() index {
	return index{directory: []*page{{slots: make([]uint64, pageSlotCount)}}, pageCount: 1}
}

func (x *index) allocatePage(depth int) *page {
	if spare := x.spare; spare != nil {
		x.spare = nil
		clear(spare.slots)
		return &page{slots: spare.slots, depth: depth}
	}
	if len(x.slabMemory) == 0 {
		slab := offheap.Map(offheap.HugePageSize, len(x.slabs) > 0)
		x.slabs, x.slabMemory = append(x.slabs, slab), slab.Memory
	}
	slots := unsafe.Slice((*uint64)(unsafe.Pointer(&x.slabMemory[0])), pageSlotCount)
	x.slabMemory = x.slabMemory[pageBytes:]
	return &page{slots: slots, depth: depth}
}

// prefetchSlots starts to load the home slots of hashes.
func (x *index) prefetchSlots(hashes []keyHash) {
	for _, hash := range hashes {
		cacheline.Prefetch(x.getPage(hash.getTag()))
	}
	for _, hash := range hashes {
		t := hash.getTag()
		cacheline.Prefetch(&x.getPage(t).slots[t.getHomeIndex()])
	}
}

func (x *index) getPage(t tag) *page { return x.directory[t>>(tagBits-x.depth)] }

func (x *index) getSize() int64 { return int64(x.pageCount) * pageBytes }

// splitPage replaces the page of t by two. It excludes the readers only to publish them.
func (x *index) splitPage(t tag, lock *spinlock.WriterLock) {
	lock.AdmitReaders()
	full := x.getPage(t)
	halves := [2]*page{x.allocatePage(full.depth + 1), x.allocatePage(full.depth + 1)}
	for slotIndex := range pageSlotCount {
		if s := full.getSlot(slotIndex); s != emptySlot {
			half, targetIndex := halves[s.getTag()>>(tagBits-full.depth-1)&1], s.getTag().getHomeIndex()
			for half.getSlot(targetIndex) != emptySlot {
				targetIndex = getNextIndex(targetIndex)
			}
			half.slots[targetIndex] = uint64(s)
			half.rowCount++
		}
	}
	directory, depth := x.directory, x.depth
	if full.depth == depth {
		directory, depth = make([]*page, 2*len(directory)), depth+1
		for entry := range directory {
			directory[entry] = x.directory[entry/2]
		}
	}
	entryCount := 1 << (depth - full.depth)
	firstEntry := int(t>>(tagBits-full.depth)) * entryCount

	lock.ExcludeReaders()
	for offset := range entryCount {
		directory[firstEntry+offset] = halves[2*offset/entryCount]
	}
	x.directory, x.depth, x.spare = directory, depth, full
	x.pageCount++
}
