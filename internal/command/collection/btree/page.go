package btree

import (
	"encoding/binary"
	"slices"
)

// A page is a header, an array of slots and the concatenated bodies of their entries. Integers are little-endian.
//
//	header       formatVersion<<4 | Kind (1 byte), level (1; 0 in a leaf), slot count (2)
//	leaf slot    sort key (0, 4 or 8, by Kind), end offset of the body (2)
//	branch slot  a leaf slot, child page number (6), leaf entries under this and all earlier children (4)
//
// The key of a branch slot is a separator: at most every key under its child, and above every key under the earlier
// children. That of slot 0 is zero and empty. A page has no unused bytes.
const (
	formatVersion = 1

	headerBytes     = 4
	offsetBytes     = 2
	pageNumberBytes = 6
	countBytes      = 4

	maxPageNumber = 1<<(8*pageNumberBytes) - 1
	maxLevel      = 32
)

// maxPageBytes is the size above which a page splits. It is part of the row format.
// journal/design/collections.md compares sizes.
const maxPageBytes = 1024

// Kind identifies a tree within its Forest, and determines the width of its sort keys.
type Kind uint8

// The kinds. The numbers are part of the row format.
const (
	// KindSequence has no keys. Its entries are addressed by rank.
	KindSequence Kind = iota
	// KindKey32 has sort keys below 1<<32.
	KindKey32
	// KindKey64 has sort keys of 64 bits.
	KindKey64
	// kindGarbage is a sequence of references to detached subtrees.
	kindGarbage
	// kindOverflow marks a page that consists of the first header byte and one long name or value.
	kindOverflow

	treeKindCount = kindOverflow
)

var sortKeyBytes = [treeKindCount]int{KindKey32: 4, KindKey64: 8}

func (k Kind) getHeaderByte() byte { return formatVersion<<4 | byte(k) }

// page is a loaded or new page. Unless isDirty, data belongs to the store, and only parseHeader has checked it.
type page struct {
	data []byte
	// buffer is the allocation that data reuses when the page becomes dirty.
	buffer                         []byte
	number                         uint64
	slotCount, slotBytes, keyBytes int
	isDirty, isFreed               bool
}

func (p *page) getKind() Kind { return Kind(p.data[0] & 0xf) }
func (p *page) getLevel() int { return int(p.data[1]) }
func (p *page) isLeaf() bool  { return p.data[1] == 0 }

func (p *page) isOverfull() bool  { return len(p.data) > maxPageBytes }
func (p *page) isUnderfull() bool { return len(p.data) < maxPageBytes/3 }

// resetPage makes p an empty dirty page.
func (p *page) resetPage(kind Kind, level int) {
	p.data, p.isDirty = append(p.getBuffer(), kind.getHeaderByte(), byte(level), 0, 0), true
	p.deriveLayout()
}

// getBuffer returns an empty slice with the capacity for a page that is about to split.
func (p *page) getBuffer() []byte {
	if p.buffer == nil {
		p.buffer = make([]byte, 0, maxPageBytes*3/2)
	}
	return p.buffer
}

func (p *page) deriveLayout() {
	p.slotCount, p.keyBytes = int(binary.LittleEndian.Uint16(p.data[2:])), sortKeyBytes[p.getKind()]
	if p.slotBytes = p.keyBytes + offsetBytes; !p.isLeaf() {
		p.slotBytes += pageNumberBytes + countBytes
	}
}

// parseHeader reports, in constant time, whether data is a tree page of kind whose slots can be read.
func (p *page) parseHeader(kind Kind) bool {
	if len(p.data) < headerBytes || kind >= treeKindCount || p.data[0] != kind.getHeaderByte() || p.getLevel() > maxLevel || p.isOverfull() {
		return false
	}
	p.deriveLayout()
	bodyBytes := len(p.data) - p.getSlotOffset(p.slotCount)
	return p.slotCount > 0 && bodyBytes >= 0 && p.getBodyOffset(p.slotCount) == bodyBytes && p.getEntryCount() > 0
}

// hasOrderedSlots reports whether no body has a negative or excessive length, and every child has an entry.
func (p *page) hasOrderedSlots() bool {
	data, isLeaf := p.data[:p.getSlotOffset(p.slotCount)], p.isLeaf()
	var previousEnd int
	var previousCount uint32
	for offset := headerBytes + p.keyBytes; offset < len(data); offset += p.slotBytes {
		end := int(binary.LittleEndian.Uint16(data[offset:]))
		if uint(end-previousEnd) > maxBodyBytes {
			return false
		}
		if previousEnd = end; !isLeaf {
			count := binary.LittleEndian.Uint32(data[offset+offsetBytes+pageNumberBytes:])
			if count <= previousCount {
				return false
			}
			previousCount = count
		}
	}
	return true
}

func (p *page) getSlotOffset(index int) int { return headerBytes + index*p.slotBytes }

// getSortKey loads the 8 bytes that end with the key, and shifts out those before it.
func (p *page) getSortKey(index int) uint64 {
	if p.keyBytes == 0 {
		return 0
	}
	return binary.LittleEndian.Uint64(p.data[p.getSlotOffset(index)+p.keyBytes-8:]) >> (uint(64-8*p.keyBytes) & 63)
}

// getBodyOffset returns the total length of the bodies before index, which may be slotCount.
func (p *page) getBodyOffset(index int) int {
	if index == 0 {
		return 0
	}
	return int(binary.LittleEndian.Uint16(p.data[p.getSlotOffset(index-1)+p.keyBytes:]))
}

func (p *page) getBody(index int) (body []byte, isValid bool) {
	bodies, start, end := p.data[p.getSlotOffset(p.slotCount):], p.getBodyOffset(index), p.getBodyOffset(index+1)
	if start > end || end > len(bodies) {
		return nil, false
	}
	return bodies[start:end:end], true
}

func (p *page) getChildNumber(index int) uint64 {
	return binary.LittleEndian.Uint64(p.data[p.getSlotOffset(index)+p.keyBytes:]) >> (8 * offsetBytes)
}

// countEntriesBefore returns the number of leaf entries under the slots before index, which may be slotCount.
func (p *page) countEntriesBefore(index int) int {
	if index == 0 || p.isLeaf() {
		return index
	}
	return int(binary.LittleEndian.Uint32(p.data[p.getSlotOffset(index)-countBytes:]))
}

func (p *page) countEntriesAt(index int) int {
	return p.countEntriesBefore(index+1) - p.countEntriesBefore(index)
}

func (p *page) getEntryCount() int { return p.countEntriesBefore(p.slotCount) }

// searchSortKey returns the first index from low whose sort key is at least sortKey, or slotCount.
func (p *page) searchSortKey(low int, sortKey uint64) int {
	keys, slotBytes, shift := p.data[headerBytes+p.keyBytes-8:], p.slotBytes, uint(64-8*p.keyBytes)&63
	for length := p.slotCount - low; length > 0; length >>= 1 {
		offset := (low + length>>1) * slotBytes
		if binary.LittleEndian.Uint64(keys[offset:offset+8])>>shift < sortKey {
			low += (length + 1) >> 1
		}
	}
	return low
}

// searchRank returns the index of the slot under which the entry with rank is. rank must be below getEntryCount.
func (p *page) searchRank(rank int) int {
	if p.isLeaf() {
		return rank
	}
	low, high := 0, p.slotCount-1
	for low < high {
		if middle := (low + high) / 2; p.countEntriesBefore(middle+1) <= rank {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// slot is the content of a slot with its body. A leaf ignores childNumber and entryCount.
type slot struct {
	sortKey     uint64
	body        []byte
	childNumber uint64
	entryCount  int
}

// The remaining methods need a dirty page, whose slots are known to be ordered.

func (p *page) getSlot(index int) slot {
	body, _ := p.getBody(index)
	if p.isLeaf() {
		return slot{sortKey: p.getSortKey(index), body: body}
	}
	return slot{p.getSortKey(index), body, p.getChildNumber(index), p.countEntriesAt(index)}
}

func (p *page) setSlotCount(slotCount int) {
	p.slotCount = slotCount
	binary.LittleEndian.PutUint16(p.data[2:], uint16(slotCount))
}

// addBodyBytes records that the body at index has grown by delta.
func (p *page) addBodyBytes(index, delta int) {
	if delta == 0 {
		return
	}
	data, slotBytes := p.data[:p.getSlotOffset(p.slotCount)], p.slotBytes
	for offset := p.getSlotOffset(index) + p.keyBytes; offset < len(data); offset += slotBytes {
		field := data[offset : offset+offsetBytes]
		binary.LittleEndian.PutUint16(field, binary.LittleEndian.Uint16(field)+uint16(delta))
	}
}

// addEntryCount records, in a branch, that the child at index has gained delta entries.
func (p *page) addEntryCount(index, delta int) {
	if p.isLeaf() {
		return
	}
	data, slotBytes := p.data[:p.getSlotOffset(p.slotCount)], p.slotBytes
	for offset := p.getSlotOffset(index+1) - countBytes; offset < len(data); offset += slotBytes {
		field := data[offset : offset+countBytes]
		binary.LittleEndian.PutUint32(field, binary.LittleEndian.Uint32(field)+uint32(delta))
	}
}

// insertSlot inserts s before index. s.body must not alias p.
func (p *page) insertSlot(index int, s slot) {
	var encoded [8 + offsetBytes + pageNumberBytes + countBytes]byte
	bodyOffset := p.getBodyOffset(index)
	binary.LittleEndian.PutUint64(encoded[:], s.sortKey)
	binary.LittleEndian.PutUint64(encoded[p.keyBytes:], uint64(bodyOffset)|s.childNumber<<(8*offsetBytes))
	binary.LittleEndian.PutUint32(encoded[p.keyBytes+offsetBytes+pageNumberBytes:], uint32(p.countEntriesBefore(index)))
	p.data = slices.Insert(p.data, p.getSlotOffset(p.slotCount)+bodyOffset, s.body...)
	p.data = slices.Insert(p.data, p.getSlotOffset(index), encoded[:p.slotBytes]...)
	p.setSlotCount(p.slotCount + 1)
	p.addBodyBytes(index, len(s.body))
	p.addEntryCount(index, s.entryCount)
}

// removeSlots removes the slots in [start, end), and frees nothing that they refer to.
func (p *page) removeSlots(start, end int) {
	bodiesOffset, bodyStart, bodyEnd := p.getSlotOffset(p.slotCount), p.getBodyOffset(start), p.getBodyOffset(end)
	p.addBodyBytes(end, bodyStart-bodyEnd)
	p.addEntryCount(end, p.countEntriesBefore(start)-p.countEntriesBefore(end))
	p.data = slices.Delete(p.data, bodiesOffset+bodyStart, bodiesOffset+bodyEnd)
	p.data = slices.Delete(p.data, p.getSlotOffset(start), p.getSlotOffset(end))
	p.setSlotCount(p.slotCount - (end - start))
}

// setBody replaces the body at index with one that does not alias p.
func (p *page) setBody(index int, body []byte) {
	bodiesOffset, start, end := p.getSlotOffset(p.slotCount), p.getBodyOffset(index), p.getBodyOffset(index+1)
	p.data = slices.Replace(p.data, bodiesOffset+start, bodiesOffset+end, body...)
	p.addBodyBytes(index, len(body)-(end-start))
}

// setSeparator replaces the key of a branch slot. body must not alias p.
func (p *page) setSeparator(index int, sortKey uint64, body []byte) {
	s := p.getSlot(index)
	s.sortKey, s.body = sortKey, body
	p.removeSlots(index, index+1)
	p.insertSlot(index, s)
}

// moveSlots moves the slots from index start to the end of target.
func (p *page) moveSlots(start int, target *page) {
	for index := start; index < p.slotCount; index++ {
		target.insertSlot(target.slotCount, p.getSlot(index))
	}
	p.removeSlots(start, p.slotCount)
}

// findMiddleSlot returns the index that divides the bytes of a page with at least two slots most evenly.
func (p *page) findMiddleSlot() int {
	index := 1
	for index < p.slotCount-1 && p.getSlotOffset(2*index+1)+p.getBodyOffset(index)+p.getBodyOffset(index+1) < len(p.data) {
		index++
	}
	return index
}
