package versiontable

import (
	"unsafe"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// A long value that changes by appends would take quadratic time and space as whole versions. Such a version has only a
// head in its segment. The rest is a slice in the Go heap, whose array the successive versions of the key share. A reader
// of the whole row joins both, and so does the cleaner after the flush.

// Value is the content of a row.
type Value struct {
	// Head is the whole row if Shared is nil.
	Head, Shared []byte
}

// SetShared is Set for an existing row of class Cached whose content is the result of Options.Join for value. It copies
// value.Head, and retains value.Shared, which must not be empty. The caller may append to that for the next version of the key.
func (t *Table) SetShared(row *rowkey.Lookup, value Value) {
	size, chargedBytes := computeVersionSize(len(row.Key), len(value.Head), true), cap(value.Shared)
	if _, _, previous, _ := t.indexes[Cached].findKey(getTag(row.Hash), row.Key); previous != nil && previous.isShared() {
		// An array counts once for each flush that joins it.
		writtenAt, _ := previous.getOrigin()
		if shared := t.arena.getShared(previous); &shared[0] == &value.Shared[0] && t.published.Load().flushed.IsBefore(writtenAt) {
			chargedBytes = 0
		}
	}
	target, v := t.appendVersion(&t.arena.sharedTail, size, true)
	v.initialize(row.Key, value.Head, existsFlag|originFlag|sharedFlag)
	t.arena.sharedValues.Store(unsafe.Pointer(v), value.Shared)
	s := t.arena.sharedTail.segment
	s.sharedVersions = append(s.sharedVersions, unsafe.Pointer(v))
	t.pending.addChange(row.Key, target, t.replaceLatest(row, target, v), size+chargedBytes)
}

func (a *arena) getShared(v *version) []byte {
	shared, _ := a.sharedValues.Load(unsafe.Pointer(v))
	return shared.([]byte)
}

// getValue returns the zero Value, and accepts a nil v, unless status is Present.
func (a *arena) getValue(v *version, status Status) Value {
	switch {
	case status != Present:
		return Value{}
	case v.isShared():
		return Value{v.getValue(), a.getShared(v)}
	}
	return Value{Head: v.getValue()}
}

// joinValue is getValue for the whole row.
func (a *arena) joinValue(v *version, status Status) []byte {
	switch {
	case status != Present:
		return nil
	case v.isShared():
		return a.join(a.getValue(v, status))
	}
	return v.getValue()
}

// getValueLength returns about the length of the whole row.
func (a *arena) getValueLength(v *version) int {
	if v.isShared() {
		return int(v.valueLength) + len(a.getShared(v))
	}
	return int(v.valueLength)
}

// measureRow returns the sortedrun.Row.ReplacedSize of the next version.
func (a *arena) measureRow(v *version) uint32 {
	if !v.exists() {
		return 0
	}
	return sortedrun.MeasureRow(v.getKeyLength(), a.getValueLength(v))
}

// sealSharedTailLocked lets the cleaner release shared values within two flushes, however few versions follow them. Only the writer may call it.
func (a *arena) sealSharedTailLocked(flushed order.Position) {
	if s := a.sharedTail.segment; s != nil && !flushed.IsBefore(s.minPosition) {
		s.state, a.sharedTail = segmentSealed, tail{}
	}
}
