package rowtable

// Filter holds the fingerprints of a superset of a store's keys. It lets a Table answer for absent keys while its
// rows are being loaded. It must be passed to Table.SetFilter or cleared, or its memory leaks.
type Filter struct {
	lock   writerLock // has no readers
	hashes fingerprintSet
	// A filter above limitBytes takes no more keys, and matches all.
	limitBytes int64
}

// NewFilter returns an empty Filter for t. Any goroutine may call it.
func (t *Table) NewFilter(limitBytes int64) *Filter {
	return &Filter{limitBytes: limitBytes}
}

// excludesHash reports whether no key with hash was passed to AddKey.
func (f *Filter) excludesHash(hash ownerHash) bool {
	return f.hashes.byteCount <= f.limitBytes && !f.hashes.containsHash(hash)
}

// AddKey adds key, unless the filter matches it already.
func (f *Filter) AddKey(key []byte) {
	if hash := hashOwner(key); f.excludesHash(hash) {
		f.hashes.addHash(hash, &f.lock)
	}
}

// Clear frees the filter's memory.
func (f *Filter) Clear() { f.hashes.clearHashes(&f.lock) }

// SetFilter takes ownership of filter, which is nil or has every key of the store. MarkComplete frees it.
func (t *Table) SetFilter(filter *Filter) {
	previous := t.filter
	t.excludeReaders()
	t.filter = filter
	t.admitReaders()
	if previous != nil {
		previous.Clear()
	}
}
