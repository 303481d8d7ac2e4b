package versiontable

import (
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/spinlock"
	"github.com/vurelia/onetrip/internal/storage/fingerprint"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// keyCoverage tells whether the stored rows can have a key of class Cached that has no slot.
// A change needs the table's mutex, and then lock. Either is enough to read it.
type keyCoverage struct {
	// isLoaded is set for good by MarkComplete. isComplete holds while every stored key has a slot.
	isLoaded, isComplete atomic.Bool
	lock                 spinlock.WriterLock
	hasAllKeys           bool // see invariant 3
	evicted              fingerprint.Set
	// filter is nil, or has the keys that were stored when the table was new.
	filter *fingerprint.Filter
	// Fingerprints above limitBytes are dropped, and the table is then only a cache.
	limitBytes     int64
	hasDroppedKeys bool
}

// excludesKey needs a key without a slot.
func (k *keyCoverage) excludesKey(key []byte) bool {
	isCovered := k.hasAllKeys || k.filter != nil && k.filter.ExcludesHash(fingerprint.HashOwner(key))
	return isCovered && !k.evicted.ContainsKey(key)
}

// isAbsentLocked takes the result of a search that found no slot for key.
func (t *Table) isAbsentLocked(key []byte, mayBeEvicted bool) bool {
	return t.keys.isLoaded.Load() && !mayBeEvicted || t.keys.excludesKey(key)
}

// publishLocked ends a change.
func (k *keyCoverage) publishLocked() {
	k.lock.AdmitReaders()
	if isComplete := k.hasAllKeys && k.evicted.GetCount() == 0; isComplete != k.isComplete.Load() {
		k.isComplete.Store(isComplete)
	}
}

// addEvictedLocked precedes the removal of the slot of key.
func (t *Table) addEvictedLocked(tag tag, key []byte) {
	k := &t.keys
	t.indexes[Cached].markEvicted(tag)
	if k.evicted.GetSize() > k.limitBytes {
		k.dropKeysLocked()
	}
	if !k.hasDroppedKeys {
		k.evicted.AddHash(fingerprint.HashOwner(key), &k.lock)
		k.publishLocked()
	}
}

// removeEvictedLocked follows the insertion of a slot for a stored key. Unless the table has all keys, a matching element may be another key's.
func (k *keyCoverage) removeEvictedLocked(key []byte) {
	if k.hasAllKeys {
		k.evicted.RemoveHash(fingerprint.HashOwner(key), &k.lock)
		k.publishLocked()
	}
}

func (k *keyCoverage) replaceFilterLocked(filter *fingerprint.Filter, hasAllKeys bool) {
	previous := k.filter
	k.lock.ExcludeReaders()
	k.filter, k.hasAllKeys = filter, hasAllKeys
	if k.publishLocked(); previous != nil {
		previous.Clear()
	}
}

func (k *keyCoverage) dropKeysLocked() {
	k.hasDroppedKeys = true
	k.replaceFilterLocked(nil, false)
	k.evicted.ClearHashes(&k.lock)
}

// findAmongEvicted ends findLatest for a key that had no slot. A key gains its fingerprint before it loses its slot, and a
// slot before it loses its fingerprint, so under the lock a stored key has one of them.
func (t *Table) findAmongEvicted(row *rowkey.Lookup) (*version, Status) {
	t.keys.lock.Readers.Lock()
	defer t.keys.lock.Readers.Unlock()
	if _, _, v, _ := t.indexes[Cached].findKey(getTag(row.Hash), row.Key); v != nil {
		return v, v.getStatus()
	}
	if t.keys.excludesKey(row.Key) {
		return nil, Absent
	}
	return nil, Unknown
}

// IsComplete reports whether point reads know every key of class Cached.
func (t *Table) IsComplete() bool { return t.keys.isComplete.Load() }

// MayHaveEvicted reports false only if point reads know every record that keys declare.
func (t *Table) MayHaveEvicted(keys []order.KeyHash) bool {
	k := &t.keys
	k.lock.Readers.Lock()
	defer k.lock.Readers.Unlock()
	return !k.hasAllKeys || k.evicted.ContainsAnyRecord(keys)
}

// SetFilter takes ownership of filter, which has every stored key. It lets a new table answer for absent keys before MarkComplete.
func (t *Table) SetFilter(filter *fingerprint.Filter) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.keys.replaceFilterLocked(filter, false)
}

// MarkComplete declares that LoadRows has accepted every stored row.
func (t *Table) MarkComplete() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.keys.replaceFilterLocked(nil, !t.keys.hasDroppedKeys)
	t.keys.isLoaded.Store(true)
}

// HasDroppedKeys reports whether the fingerprints have outgrown their limit, or the table is closed. It then never has all keys.
func (t *Table) HasDroppedKeys() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.keys.hasDroppedKeys
}
