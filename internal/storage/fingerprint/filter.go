package fingerprint

import "github.com/vurelia/onetrip/internal/platform/spinlock"

// Filter holds the fingerprints of a superset of a store's keys. It lets a table answer for absent keys while its
// rows are being loaded. It must be cleared, or its memory leaks.
type Filter struct {
	lock   spinlock.WriterLock // has no readers
	hashes Set
	// A filter above limitBytes takes no more keys, and matches all.
	limitBytes int64
}

// NewFilter returns an empty Filter.
func NewFilter(limitBytes int64) *Filter {
	return &Filter{limitBytes: limitBytes}
}

// ExcludesHash reports whether no key with hash was passed to AddKey.
func (f *Filter) ExcludesHash(hash Hash) bool {
	return f.hashes.byteCount <= f.limitBytes && !f.hashes.ContainsHash(hash)
}

// AddKey adds key, unless the filter matches it already.
func (f *Filter) AddKey(key []byte) {
	if hash := HashOwner(key); f.ExcludesHash(hash) {
		f.hashes.AddHash(hash, &f.lock)
	}
}

// Clear frees the filter's memory.
func (f *Filter) Clear() { f.hashes.ClearHashes(&f.lock) }
