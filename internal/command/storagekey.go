package command

import (
	"encoding/binary"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// The first byte of a storage key is its kind. Integers are big-endian.
//
//	kind  rest                        value         belongs to the KeyHash of
//	'k'   slot, hash prefix, key      record        the client key
//	't'   slot, token                 tokenRecord   this storage key
//	'u'   slot, hash prefix, token    tokenRecord   the token's 't' key
//	'b'                               boundRecord   order.GlobalKey
//	'h'   slot                        horizon       this storage key
//	'o'   slot                        slotMarker    this storage key
//	'x'   deadline, 'k' or 't' key    one header    the row that it names
//
// The hash prefix makes a position inside a slot fit in a SCAN cursor. The expiry index is ordered
// by deadline, not by slot, so that one range scan finds everything that is due in a partition.
const (
	rowRecord  = 'k'
	rowToken   = 't'
	rowHorizon = 'h'
	rowMarker  = 'o'
	rowExpiry  = 'x'

	slotPrefixBytes   = 1 + 2
	recordPrefixBytes = slotPrefixBytes + 4
	expiryPrefixBytes = 1 + 8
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

// tombstoneIndexStart is added to a tombstone in its index row. As an unsigned number it follows the tokens that can become due.
const tombstoneIndexStart milliseconds = -1 << 48

// expiryRowValue is the value of every row of the expiry index.
var expiryRowValue = []byte{rowVersion << 4}

func appendSlotPrefix(buffer []byte, kind byte, slot uint16) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, kind), slot)
}

func decodeSlot(storageKey []byte) uint16 { return binary.BigEndian.Uint16(storageKey[1:]) }

// IsForeignExpiryRow reports whether storageKey is in the expiry index, and names a row outside slots.
func IsForeignExpiryRow(storageKey []byte, slots slotmap.Table) bool {
	return len(storageKey) >= expiryPrefixBytes+slotPrefixBytes && storageKey[0] == rowExpiry &&
		slots.FindRun(decodeSlot(storageKey[expiryPrefixBytes:])).Version == 0
}

func appendRecordPrefix(buffer []byte, slot uint16, hash order.KeyHash) []byte {
	return binary.BigEndian.AppendUint32(appendSlotPrefix(buffer, rowRecord, slot), uint32(hash>>32))
}

func appendRecordKey(buffer, key []byte, hash order.KeyHash) []byte {
	return append(appendRecordPrefix(buffer, GetSlot(key), hash), key...)
}

func buildTokenKey(slot uint16, token []byte) []byte {
	return append(appendSlotPrefix(make([]byte, 0, slotPrefixBytes+len(token)), rowToken, slot), token...)
}

func buildHorizonKey(tokenKey []byte) []byte {
	return appendSlotPrefix(nil, rowHorizon, decodeSlot(tokenKey))
}

func appendExpiryKey(buffer []byte, deadline milliseconds, storageKey []byte) []byte {
	sortKey := uint64(deadline)
	if storageKey[0] == rowToken {
		sortKey |= tokenDeadlineFlag
	}
	return append(binary.BigEndian.AppendUint64(append(buffer, rowExpiry), sortKey), storageKey...)
}

// GetRecordSlot returns the slot of a client key's row, and -1 for any other row.
func GetRecordSlot(storageKey []byte) int32 {
	if storageKey[0] != rowRecord || len(storageKey) < slotPrefixBytes {
		return -1
	}
	return int32(decodeSlot(storageKey))
}
