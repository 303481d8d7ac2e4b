package rowtable

import (
	"sync"

	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// Filter holds the fingerprints of a superset of a store's keys. It lets a Table answer for absent keys while its
// rows are being loaded. It must be passed to Table.SetFilter or cleared, or its memory leaks.
type Filter struct {
	mutex  sync.Mutex
	hashes fingerprintSet
	// A filter above limitBytes takes no more keys, and matches all.
	limitBytes int64
}

// NewFilter returns an empty Filter for t. Any goroutine may call it.
func (t *Table) NewFilter(limitBytes int64) *Filter {
	return &Filter{limitBytes: limitBytes}
}

// excludesHash reports whether no key with hash was passed to AddKey.
func (f *Filter) excludesHash(hash keyHash) bool {
	return f.hashes.byteCount <= f.limitBytes && !f.hashes.containsHash(hash)
}

// AddKey adds key, unless the filter matches it already.
func (f *Filter) AddKey(key []byte) {
	if hash := keyHash(rowkey.HashKey(key)); f.excludesHash(hash) {
		f.hashes.addHash(hash, &f.mutex)
	}
}

// Clear frees the filter's memory.
func (f *Filter) Clear() { f.hashes.clearHashes(&f.mutex) }

// SetFilter takes ownership of filter, which is nil or has every key of the store. MarkComplete frees it.
func (t *Table) SetFilter(filter *Filter) {
	previous := t.filter
	t.mutex.Lock()
	t.filter = filter
	t.mutex.Unlock()
	if previous != nil {
		previous.Clear()
	}
}
