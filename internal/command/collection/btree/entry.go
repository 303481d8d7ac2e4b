package btree

import (
	"bytes"
	"encoding/binary"
)

// The body of an entry is empty if its name and value are. Otherwise it is:
//
//	tag (1 byte)  the length of the name or tagLongName, plus tagLongValue
//	name          the bytes, or with tagLongName the first longNamePrefixBytes and a reference to the whole name
//	value         the bytes, or with tagLongValue a reference
//
// A reference is the number of an overflow page (6 bytes) and the length of its content (4).
const (
	tagLongName  = 0x7f
	tagLongValue = 0x80

	referenceBytes      = pageNumberBytes + 4
	maxInlineNameBytes  = tagLongName - 1
	longNamePrefixBytes = maxInlineNameBytes - referenceBytes
	// maxBodyBytes lets three entries share a leaf. A value that would exceed it moves to an overflow page.
	maxBodyBytes = (maxPageBytes-headerBytes)/3 - 8 - offsetBytes
)

// Key orders the entries of a tree: by SortKey, and then by the bytes of Name.
type Key struct {
	SortKey uint64
	Name    []byte
}

// reference is the encoded number of a page, with the length of its content or the entry count of its subtree.
type reference []byte

func appendReference(buffer []byte, number uint64, size int) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, number)[:len(buffer)+pageNumberBytes]
	return binary.LittleEndian.AppendUint32(buffer, uint32(size))
}

func (r reference) getNumber() uint64 { return binary.LittleEndian.Uint64(r) & maxPageNumber }
func (r reference) getSize() int      { return int(binary.LittleEndian.Uint32(r[pageNumberBytes:])) }

// field is the encoded name or value of an entry. If isLong, it ends with a reference.
type field struct {
	data   []byte
	isLong bool
}

func (f field) getReference() reference { return f.data[len(f.data)-referenceBytes:] }

// decodeEntry returns the fields of the entry at index. They are empty if its body is corrupt.
func (c *pageCache) decodeEntry(p *page, index int) (name, value field) {
	body, isValid := p.getBody(index)
	if len(body) > 0 {
		nameTag, isLongValue := int(body[0]&^tagLongValue), body[0]&tagLongValue != 0
		nameEnd := 1 + min(nameTag, maxInlineNameBytes)
		if isValid = nameEnd <= len(body) && (!isLongValue || len(body)-nameEnd == referenceBytes); isValid {
			return field{body[1:nameEnd:nameEnd], nameTag == tagLongName}, field{body[nameEnd:], isLongValue}
		}
	}
	if !isValid {
		c.reportCorruption(p.number, "an entry has an invalid length")
	}
	return field{}, field{}
}

// encodeBody allocates the overflow pages of an entry, and returns its body, which is valid until the next call.
func (c *pageCache) encodeBody(name, value []byte) []byte {
	body := append(c.bodyBuffer[:0], byte(min(len(name), tagLongName)))
	if len(name) > maxInlineNameBytes {
		return c.appendValue(c.appendOverflow(append(body, name[:longNamePrefixBytes]...), name), value)
	}
	return c.appendValue(append(body, name...), value)
}

// appendValue completes a body that has its tag and name.
func (c *pageCache) appendValue(body, value []byte) []byte {
	switch length := len(body) + len(value); {
	case length == 1:
		return nil
	case length > maxBodyBytes:
		body[0] |= tagLongValue
		return c.appendOverflow(body, value)
	}
	return append(body, value...)
}

// appendOverflow copies content to a new overflow page, and appends the reference to body.
func (c *pageCache) appendOverflow(body, content []byte) []byte {
	p := c.allocatePage()
	p.data, p.isDirty = append(append(p.getBuffer(), kindOverflow.getHeaderByte()), content...), true
	return appendReference(body, p.number, len(content))
}

// loadField returns the content of f, or nil after a failure.
func (c *pageCache) loadField(f field) []byte {
	if !f.isLong {
		return f.data
	}
	p := c.fetchPage(f.getReference().getNumber())
	if p == nil {
		return nil
	}
	if len(p.data) != 1+f.getReference().getSize() || p.data[0] != kindOverflow.getHeaderByte() {
		c.reportCorruption(p.number, "the header or length differs from the overflow reference")
		return nil
	}
	return p.data[1:len(p.data):len(p.data)]
}

func (c *pageCache) freeField(f field) {
	if f.isLong {
		c.freePage(f.getReference().getNumber())
	}
}

// freeOverflowPages frees the overflow pages of the entry or separator at index, without loading them.
func (c *pageCache) freeOverflowPages(p *page, index int) {
	name, value := c.decodeEntry(p, index)
	c.freeField(name)
	c.freeField(value)
}

// compareName compares the name at index with other. It loads a long name only if other has the same prefix.
func (c *pageCache) compareName(p *page, index int, other []byte) int {
	name, _ := c.decodeEntry(p, index)
	if name.isLong && !bytes.HasPrefix(other, name.data[:longNamePrefixBytes]) {
		return bytes.Compare(name.data[:longNamePrefixBytes], other)
	}
	return bytes.Compare(c.loadField(name), other)
}

// searchKey returns the first index from low whose key is at least key, or slotCount.
func (c *pageCache) searchKey(p *page, low int, key Key) (index int, isEqual bool) {
	low = p.searchSortKey(low, key.SortKey)
	if low == p.slotCount || p.getSortKey(low) != key.SortKey {
		return low, false
	}
	high := low + 1
	for high < p.slotCount && p.getSortKey(high) == key.SortKey {
		high++
	}
	for low < high {
		middle := (low + high) / 2
		switch comparison := c.compareName(p, middle, key.Name); {
		case comparison == 0:
			return middle, true
		case comparison < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// Entry refers to an entry of a leaf. It and the bytes that it returns are valid until its tree is modified, and
// must not be modified. After a failure the bytes are empty.
type Entry struct {
	cache *pageCache
	leaf  *page
	index int
}

// GetSortKey returns Key.SortKey.
func (e Entry) GetSortKey() uint64 { return e.leaf.getSortKey(e.index) }

// LoadName returns Key.Name.
func (e Entry) LoadName() []byte {
	name, _ := e.cache.decodeEntry(e.leaf, e.index)
	return e.cache.loadField(name)
}

// LoadValue returns the value.
func (e Entry) LoadValue() []byte {
	_, value := e.cache.decodeEntry(e.leaf, e.index)
	return e.cache.loadField(value)
}

// GetValueLength returns the length of the value without loading an overflow page.
func (e Entry) GetValueLength() int {
	_, value := e.cache.decodeEntry(e.leaf, e.index)
	return value.getLength()
}

// GetTotalLength is GetValueLength plus the length of the name.
func (e Entry) GetTotalLength() int {
	name, value := e.cache.decodeEntry(e.leaf, e.index)
	return name.getLength() + value.getLength()
}

func (f field) getLength() int {
	if f.isLong {
		return f.getReference().getSize()
	}
	return len(f.data)
}

// ValidatePage returns an ErrCorrupt unless data has the structure of a page. It follows no reference.
func ValidatePage(data []byte) error {
	if len(data) > 1 && data[0] == kindOverflow.getHeaderByte() {
		return nil
	}
	p, cache := page{data: data}, pageCache{}
	isValid := len(data) > 0 && p.parseHeader(p.getKind()) && p.hasOrderedSlots()
	for index := 0; isValid && index < p.slotCount; index++ {
		cache.decodeEntry(&p, index)
	}
	if !isValid || cache.err != nil {
		return ErrCorrupt
	}
	return nil
}
