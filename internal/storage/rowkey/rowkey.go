// Package rowkey carries a storage key through the journal and the store, so that it is hashed and looked up once.
package rowkey

import "hash/maphash"

// seed keeps clients from choosing keys with equal hashes.
var seed = maphash.MakeSeed()

// HashKey returns a hash that differs between processes.
func HashKey(storageKey []byte) uint64 { return maphash.Bytes(seed, storageKey) }

// Lookup names a row.
type Lookup struct {
	Key  []byte
	Hash uint64 // from HashKey
	// Value and Exists are the store's row if IsResolved. A write that the store lacks takes precedence.
	Value              []byte
	Exists, IsResolved bool
}

// NewLookup returns a Lookup that is not resolved, and aliases storageKey.
func NewLookup(storageKey []byte) Lookup { return Lookup{Key: storageKey, Hash: HashKey(storageKey)} }

// SetKey is NewLookup in place, which saves a copy that would stall the processor.
func (l *Lookup) SetKey(storageKey []byte) {
	l.Key, l.Hash, l.Value, l.Exists, l.IsResolved = storageKey, HashKey(storageKey), nil, false, false
}
