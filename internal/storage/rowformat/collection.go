package rowformat

import (
	"encoding/binary"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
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
	TypeCount
)

var typeNames = [TypeCount]string{"string", "list", "hash", "set", "zset"}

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
	// Descriptor is that of a deleted collection. It is empty while the collection has a record.
	Descriptor []byte
}

// SerializeGarbage serializes the value of a garbage row.
func SerializeGarbage(c *codec.Coder, g *Garbage) {
	SerializeHeader(c, "garbage row")
	serializeCollectionType(c, &g.Type)
	codec.Bytes(c, &g.Descriptor)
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
