package rowformat

import (
	"encoding/binary"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// The first byte of a storage key is its kind. Integers are big-endian.
//
//	kind  rest                        value         belongs to the KeyHash of
//	'k'   slot, hash prefix, key      record        the client key
//	'p'   slot, generation, number    page          the latest key of its collection
//	'g'   slot, generation, key       Garbage       the client key
//	't'   slot, token                 tokenRecord   this storage key
//	'u'   slot, hash prefix, token    tokenRecord   the token's 't' key
//	'b'                               boundRecord   order.GlobalKey
//	'h'   slot                        horizon       this storage key
//	'o'   slot                        slotMarker    this storage key
//	'e'   opaque                      opaque        no key: package replica defines it
//	'x'   deadline, 'k' or 't' key    one header    the row that it names
//
// The hash prefix makes a position inside a slot fit in a SCAN cursor. The expiry index is ordered
// by deadline, not by slot, so that one range scan finds everything that is due in a partition.
const (
	RowRecord   = 'k'
	RowToken    = 't'
	RowHorizon  = 'h'
	RowMarker   = 'o'
	RowExchange = 'e'
	rowExpiry   = 'x'

	SlotPrefixBytes   = 1 + 2
	RecordPrefixBytes = SlotPrefixBytes + 4
	ExpiryPrefixBytes = 1 + 8
)

// The rows that a store treats specially.
const (
	// IndexPrefix is the kind of the rows that only scans read.
	IndexPrefix = rowExpiry
	// RowCompactToken is the kind of a token that has no row in the expiry index, and ends by the bound.
	RowCompactToken = 'u'
	// RowTokenManifest is reserved for a store's own description of those tokens.
	RowTokenManifest = 'v'
	// TokenBoundKey is the storage key of the partition's bound.
	TokenBoundKey = "b"
)

// tokenDeadlineFlag is set in the deadline of a token's index row. Tokens thus have their own range
// of the index, and a backlog of them does not delay refunds.
const tokenDeadlineFlag = 1 << 63

// TombstoneIndexStart is added to a tombstone in its index row. As an unsigned number it follows the tokens that can become due.
const TombstoneIndexStart order.Milliseconds = -1 << 48

// ExpiryRowValue is the value of every row of the expiry index.
var ExpiryRowValue = []byte{rowVersion << 4}

// AppendSlotPrefix appends the start of every storage key of this kind in slot.
func AppendSlotPrefix(buffer []byte, kind byte, slot uint16) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, kind), slot)
}

// DecodeSlot returns the slot of a storage key that starts with a slot prefix.
func DecodeSlot(storageKey []byte) uint16 { return binary.BigEndian.Uint16(storageKey[1:]) }

// IsForeignExpiryRow reports whether storageKey is in the expiry index, and names a row outside slots.
func IsForeignExpiryRow(storageKey []byte, slots slotmap.Table) bool {
	return len(storageKey) >= ExpiryPrefixBytes+SlotPrefixBytes && storageKey[0] == rowExpiry &&
		slots.FindRun(DecodeSlot(storageKey[ExpiryPrefixBytes:])).Version == 0
}

// AppendRecordPrefix appends the part of a record's storage key before the client key.
func AppendRecordPrefix(buffer []byte, slot uint16, hash order.KeyHash) []byte {
	return binary.BigEndian.AppendUint32(AppendSlotPrefix(buffer, RowRecord, slot), uint32(hash>>32))
}

// AppendRecordKey appends the storage key of the record of key, whose hash is given.
func AppendRecordKey(buffer, key []byte, hash order.KeyHash) []byte {
	return append(AppendRecordPrefix(buffer, slotmap.GetSlot(key), hash), key...)
}

// BuildTokenKey returns the storage key of kind RowToken for a token in slot.
func BuildTokenKey(slot uint16, token []byte) []byte {
	return append(AppendSlotPrefix(make([]byte, 0, SlotPrefixBytes+len(token)), RowToken, slot), token...)
}

// BuildHorizonKey returns the storage key of the horizon in the slot of tokenKey.
func BuildHorizonKey(tokenKey []byte) []byte {
	return AppendSlotPrefix(nil, RowHorizon, DecodeSlot(tokenKey))
}

// AppendExpiryKey appends the key under which the expiry index lists storageKey.
func AppendExpiryKey(buffer []byte, deadline order.Milliseconds, storageKey []byte) []byte {
	sortKey := uint64(deadline)
	if storageKey[0] == RowToken {
		sortKey |= tokenDeadlineFlag
	}
	return append(binary.BigEndian.AppendUint64(append(buffer, rowExpiry), sortKey), storageKey...)
}

// GetRecordSlot returns the slot of a client key's row, and -1 for any other row.
func GetRecordSlot(storageKey []byte) int32 {
	if storageKey[0] != RowRecord || len(storageKey) < SlotPrefixBytes {
		return -1
	}
	return int32(DecodeSlot(storageKey))
}

// GetClientKey inverts AppendRecordKey.
func GetClientKey(recordKey []byte) []byte { return recordKey[min(RecordPrefixBytes, len(recordKey)):] }

// IsRecordOfSlots reports whether storageKey is that of a record, a page or a garbage row in one of slots.
func IsRecordOfSlots(storageKey string, slots slotmap.Table) bool {
	return isRowOfSlots(storageKey, RowRecord, slots) || isRowOfSlots(storageKey, RowPage, slots) || isRowOfSlots(storageKey, RowGarbage, slots)
}

// IsTokenOfSlots reports whether storageKey is that of a token in one of slots.
func IsTokenOfSlots(storageKey string, slots slotmap.Table) bool {
	return isRowOfSlots(storageKey, RowCompactToken, slots) || isRowOfSlots(storageKey, RowToken, slots)
}

func isRowOfSlots(storageKey string, kind byte, slots slotmap.Table) bool {
	return len(storageKey) >= SlotPrefixBytes && storageKey[0] == kind && slots.FindRun(DecodeSlot([]byte(storageKey[:SlotPrefixBytes]))).Version != 0
}

// ValidateStorageKey returns an error unless storageKey names a record, a page, a garbage row, a token or a horizon.
func ValidateStorageKey(storageKey []byte) error {
	if size := len(storageKey); size >= SlotPrefixBytes && DecodeSlot(storageKey) < slotmap.SlotCount {
		if kind := storageKey[0]; (kind == RowRecord || kind == RowCompactToken) && size >= RecordPrefixBytes || kind == RowToken || kind == RowHorizon ||
			kind == RowPage && size == len(PageKey{}) || kind == RowGarbage && size >= generationPrefixBytes {
			return nil
		}
	}
	return fmt.Errorf("storage key %.64q names no record, token or horizon", storageKey)
}
