package rowformat

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

const (
	lengthIndexBits = 18
	lengthIndexMask = 1<<lengthIndexBits - 1
	lengthUnitBytes = 1 << 10
)

// LengthTable estimates the lengths of a node's stored values of at least LongValueBytes, so that flow control sees
// those on disk. It is a direct-mapped cache that prefers the longer value, and is safe for concurrent use.
// The zero value and nil are empty.
type LengthTable struct {
	// An entry is a hash prefix whose index bits are replaced by a length. entries is nil until the first long value.
	entries atomic.Pointer[[1 << lengthIndexBits]atomic.Uint32]
}

// RecordRow notes that the row at storageKey has rowBytes, or 0 if it is deleted.
func (t *LengthTable) RecordRow(storageKey string, rowBytes int) {
	if rowBytes >= LongValueBytes || t.entries.Load() != nil {
		t.updateEntry(storageKey, rowBytes)
	}
}

func (t *LengthTable) updateEntry(storageKey string, rowBytes int) {
	if len(storageKey) < RecordPrefixBytes || storageKey[0] != RowRecord {
		return
	}
	if t.entries.Load() == nil {
		t.entries.CompareAndSwap(nil, new([1 << lengthIndexBits]atomic.Uint32))
	}
	prefix := decodeHashPrefix([]byte(storageKey[:RecordPrefixBytes]))
	entry, unitCount := &t.entries.Load()[prefix&lengthIndexMask], uint32(rowBytes/lengthUnitBytes)
	if rowBytes < LongValueBytes {
		unitCount = 0
	}
	if t.findLength(prefix) > 0 || unitCount > entry.Load()&lengthIndexMask {
		entry.Store(prefix&^lengthIndexMask | unitCount)
	}
}

func decodeHashPrefix(recordKey []byte) uint32 {
	return binary.BigEndian.Uint32(recordKey[SlotPrefixBytes:])
}

// IsEmpty reports whether no long value was ever recorded.
func (t *LengthTable) IsEmpty() bool { return t == nil || t.entries.Load() == nil }

func (t *LengthTable) findLength(hashPrefix uint32) int {
	if t.IsEmpty() {
		return 0
	}
	entry := t.entries.Load()[hashPrefix&lengthIndexMask].Load()
	if (entry^hashPrefix)>>lengthIndexBits != 0 {
		return 0
	}
	return int(entry&lengthIndexMask) * lengthUnitBytes
}

// GetLength returns about the length of the value of key, or 0 if that is short or unknown.
func (t *LengthTable) GetLength(key order.KeyHash) int { return t.findLength(uint32(key >> 32)) }

// GetRowLength is GetLength for a storage key of any kind.
func (t *LengthTable) GetRowLength(storageKey []byte) int {
	if len(storageKey) < RecordPrefixBytes || storageKey[0] != RowRecord {
		return 0
	}
	return t.findLength(decodeHashPrefix(storageKey))
}

// EstimateRecord is LargeValueState.GetRecord for DryRunWrite, of a record that is only on disk. A short one is absent.
func (t *LengthTable) EstimateRecord(storageKey []byte) (head []byte, largeValue *LargeValue, isStored bool) {
	length := t.GetRowLength(storageKey)
	if length == 0 {
		return nil, nil, false
	}
	return (&Record{HasValue: true}).AppendTo(nil), &LargeValue{StoredLength: length}, true
}
