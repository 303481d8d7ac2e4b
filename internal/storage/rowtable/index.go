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

// getTag takes a result of rowkey.HashKey.
func getTag(hash uint64) tag { return tag(hash >> (64 - tagBits)) }

// tag is a key's hash. Its high bits select a page, and its low bits the home slot in that page.
type tag uint32

func (t tag) getHomeIndex() int { return int(t % pageSlotCount) }

func getNextIndex(slotIndex int) int { return (slotIndex + 1) & (pageSlotCount - 1) }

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

// slotTable is a linear-probing table. Its slots are read atomically because Get sets usedBit while the writer reads them
// without the mutex. It is a slice because the nil check of a pointer to an array would load a further cache line.
type slotTable []uint64

// page holds the tags that share their depth highest bits.
type page struct {
	slotTable
	depth    int
	rowCount int
	// matched has the slots whose rows passed MatchesRow since ResetMatches, or is nil. It needs the table's mutex.
	matched *slotSet
	// lastShift is index.shiftCount after the last removal from the page, or at its creation.
	lastShift uint64
	_         [8]byte // A page fills one cache line.
}

func (t slotTable) getSlot(slotIndex int) slot    { return slot(atomic.LoadUint64(&t[slotIndex])) }
func (t slotTable) setSlot(slotIndex int, s slot) { t[slotIndex] = uint64(s) }

// findAddress returns the slot of a live row.
func (t slotTable) findAddress(rowTag tag, a address) (slotIndex int) {
	for slotIndex = rowTag.getHomeIndex(); t.getSlot(slotIndex).getAddress() != a; {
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

// directoryEntry repeats the address of a page's slots, which saves a lookup the cache miss of the page.
type directoryEntry struct {
	page      *page
	firstSlot *uint64
}

func (p *page) buildEntry() directoryEntry { return directoryEntry{p, &p.slotTable[0]} }

// index is an extendible hash table. It grows by one page at a time, and never shrinks.
type index struct {
	directory []directoryEntry // by the depth highest bits of a tag
	depth     int
	pageCount int
	// shiftCount counts the removals and splits, which move slots.
	shiftCount uint64

	// Pages past the first are allocated from slabs.
	slabs      []offheap.Mapping
	slabMemory []byte // the unused end of the last slab
	spare      *page  // the last page that was split
}

func newIndex() index {
	first := &page{slotTable: make(slotTable, pageSlotCount)}
	return index{directory: []directoryEntry{first.buildEntry()}, pageCount: 1}
}

func (x *index) allocatePage(depth int) *page {
	if spare := x.spare; spare != nil {
		x.spare = nil
		clear(spare.slotTable)
		return &page{slotTable: spare.slotTable, depth: depth}
	}
	if len(x.slabMemory) == 0 {
		slab := offheap.Map(offheap.HugePageSize, len(x.slabs) > 0)
		x.slabs, x.slabMemory = append(x.slabs, slab), slab.Memory
	}
	slots := unsafe.Slice((*uint64)(unsafe.Pointer(&x.slabMemory[0])), pageSlotCount)
	x.slabMemory = x.slabMemory[pageBytes:]
	return &page{slotTable: slots, depth: depth}
}

// prefetchSlots starts to load the first slots of each search, and for the writer its page.
func (x *index) prefetchSlots(burst *cacheline.Burst, searches []search, isWriter bool) {
	for index := range searches {
		burst.AddLine(cacheline.GetAddress(x.getEntry(searches[index].tag)))
	}
	burst.PrefetchLines()
	for index := range searches {
		const probedBytes = 56
		s := &searches[index]
		entry := x.getEntry(s.tag)
		if burst.AddPair(cacheline.GetAddress(entry.firstSlot)+8*uintptr(s.slotIndex), probedBytes); isWriter {
			burst.AddLine(cacheline.GetAddress(entry.page))
		}
	}
	burst.PrefetchLines()
}

// probeTag advances s to the next slot that is empty or has its tag, and returns that.
func (x *index) probeTag(s *search) slot {
	slots := x.getSlots(s.tag)
	for slotIndex := int(s.slotIndex); ; slotIndex = getNextIndex(slotIndex) {
		if found := slots.getSlot(slotIndex); found == emptySlot || found.getTag() == s.tag {
			s.slotIndex = int16(slotIndex)
			return found
		}
	}
}

func (x *index) getSlots(t tag) slotTable {
	return unsafe.Slice(x.getEntry(t).firstSlot, pageSlotCount)
}

func (x *index) getEntry(t tag) *directoryEntry { return &x.directory[t>>(uint(tagBits-x.depth)&31)] }

func (x *index) getPage(t tag) *page { return x.getEntry(t).page }

func (x *index) recordShift(p *page) {
	x.shiftCount++
	p.lastShift = x.shiftCount
}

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
			half.setSlot(targetIndex, s)
			half.rowCount++
		}
	}
	x.recordShift(halves[0])
	x.recordShift(halves[1])
	directory, depth := x.directory, x.depth
	if full.depth == depth {
		directory, depth = make([]directoryEntry, 2*len(directory)), depth+1
		for entry := range directory {
			directory[entry] = x.directory[entry/2]
		}
	}
	entryCount := 1 << (depth - full.depth)
	firstEntry := int(t>>(tagBits-full.depth)) * entryCount

	lock.ExcludeReaders()
	for offset := range entryCount {
		directory[firstEntry+offset] = halves[2*offset/entryCount].buildEntry()
	}
	x.directory, x.depth, x.spare = directory, depth, full
	x.pageCount++
}
