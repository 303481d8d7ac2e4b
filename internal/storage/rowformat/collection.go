package rowformat

import (
	"encoding/binary"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// ValueType is the type of a key's value. The numbers are part of the record's format.
type ValueType uint8

// The types. Each but TypeString is a collection, whose record holds a descriptor of package btree as its value.
const (
	TypeString ValueType = iota
	TypeList
	TypeHash
	TypeSet
	TypeSortedSet
	TypeStream
	TypeCount
)

var typeNames = [TypeCount]string{"string", "list", "hash", "set", "zset", "stream"}

// String returns the name that TYPE replies with.
func (t ValueType) String() string { return typeNames[t] }

// ParseValueType inverts String. It returns TypeCount for any other name.
func ParseValueType(name string) ValueType {
	if index := slices.Index(typeNames[:], name); index >= 0 {
		return ValueType(index)
	}
	return TypeCount
}

// The kinds of the rows that a collection has beside its record.
const (
	// RowPage is a page of its trees.
	RowPage = 'p'
	// RowGarbage exists while the sweep has pages of it to free.
	RowGarbage = 'g'
)

const (
	generationBytes       = 16
	pageNumberBytes       = 6
	generationPrefixBytes = SlotPrefixBytes + generationBytes
)

// Generation is an encoded btree.Generation, which all pages of one collection share.
type Generation [generationBytes]byte

// PageKey is a storage key of kind RowPage.
type PageKey [generationPrefixBytes + pageNumberBytes]byte

// BuildPageKey returns the storage key of a page.
func BuildPageKey(slot uint16, generation Generation, number uint64) (key PageKey) {
	binary.BigEndian.PutUint64(key[len(key)-8:], number) // generation overwrites the two high bytes.
	copy(key[len(AppendSlotPrefix(key[:0], RowPage, slot)):], generation[:])
	return key
}

// GetNumber returns the page number.
func (k PageKey) GetNumber() uint64 {
	return binary.BigEndian.Uint64(k[len(k)-8:]) & (1<<(8*pageNumberBytes) - 1)
}

// MaskKeyNonce returns a copy of the storage key of a page or a garbage row, with the nonce of its generation XORed with mask.
func MaskKeyNonce(storageKey []byte, mask uint64) []byte {
	masked := slices.Clone(storageKey)
	nonce := masked[generationPrefixBytes-8:]
	binary.BigEndian.PutUint64(nonce, binary.BigEndian.Uint64(nonce)^mask)
	return masked
}

// BuildGarbageKey returns the storage key of the garbage row of the collection whose latest key is name.
func BuildGarbageKey(name []byte, generation Generation) []byte {
	return slices.Concat(AppendSlotPrefix(nil, RowGarbage, slotmap.GetSlot(name)), generation[:], name)
}

// SplitGarbageKey inverts BuildGarbageKey.
func SplitGarbageKey(storageKey []byte) (name []byte, generation Generation) {
	return storageKey[generationPrefixBytes:], Generation(storageKey[SlotPrefixBytes:])
}

// IsCollectionKind reports whether kind is RowPage or RowGarbage.
func IsCollectionKind(kind byte) bool { return kind == RowPage || kind == RowGarbage }

// Garbage is the value of a garbage row.
type Garbage struct {
	Type ValueType
	// Descriptor is that of a deleted collection.
	Descriptor []byte
	// StagedPageCount is the highest number of the pages that an import writes before their record.
	// The sweep deletes them if that has not arrived by StagingDeadline.
	StagedPageCount uint64
	StagingDeadline order.Milliseconds
}

// HasRecord reports whether the collection exists, so that its record has the descriptor.
func (g Garbage) HasRecord() bool { return len(g.Descriptor) == 0 && g.StagedPageCount == 0 }

// DecodeGarbage returns the value of a valid garbage row, and the zero value for a row of another kind.
func (r Row) DecodeGarbage() (garbage Garbage) {
	if r.StorageKey[0] == RowGarbage {
		SerializeGarbage(codec.NewDecoder(r.Value), &garbage)
	}
	return garbage
}

// AppendCollectionOwner appends the key that a write of a valid garbage row or page declares, and nothing for another row.
// A page does not name the latest key of its collection, since its generation outlasts a RENAME, so its write is slot-wide.
func (r Row) AppendCollectionOwner(keys []order.KeyHash) []order.KeyHash {
	switch r.StorageKey[0] {
	case RowGarbage:
		return append(keys, order.HashKey(r.StorageKey[generationPrefixBytes:]))
	case RowPage:
		return append(keys, order.GetSlotKey(r.GetSlot()))
	}
	return keys
}

// SerializeGarbage serializes the value of a garbage row.
func SerializeGarbage(c *codec.Coder, g *Garbage) {
	SerializeHeader(c, "garbage row")
	serializeCollectionType(c, &g.Type)
	codec.Bytes(c, &g.Descriptor)
	codec.Unsigned(c, &g.StagedPageCount)
	codec.Signed(c, &g.StagingDeadline, 0)
}

// EncodeGarbage returns the value of a garbage row.
func EncodeGarbage(garbage Garbage) []byte {
	encoder := codec.NewEncoder(nil)
	SerializeGarbage(encoder, &garbage)
	return encoder.GetBytes()
}

func serializeCollectionType(c *codec.Coder, t *ValueType) {
	if codec.Unsigned(c, t); *t == TypeString || *t >= TypeCount {
		c.Fail("unknown collection type %d", *t)
	}
}
