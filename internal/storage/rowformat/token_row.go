package rowformat

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// A payload names a token by its storage key of kind RowToken. Internal tokens, those that release 358d835 logged or
// stored, and those for which isBoundAhead held have their records there. Any other has its record at the key from
// AppendCompactTokenKey.

// IsLegacyToken reports whether storageKey is that of a client's token in release 358d835.
func IsLegacyToken[Key string | []byte](storageKey Key) bool {
	return len(storageKey) > 0 && storageKey[0] == RowToken && !IsInternalToken(storageKey)
}

// HasLegacyTokens reports whether IsLegacyToken holds for any of the rows.
func HasLegacyTokens(scanner RowScanner) (isFound bool) {
	scanner.Scan([]byte{RowToken}, []byte{RowToken + 1}, func(storageKey, _ []byte) bool {
		isFound = IsLegacyToken(storageKey)
		return !isFound
	})
	return isFound
}

// AppendCompactTokenKey appends the storage key of kind RowCompactToken for tokenKey.
func AppendCompactTokenKey(buffer, tokenKey []byte) []byte {
	buffer = AppendSlotPrefix(buffer, RowCompactToken, DecodeSlot(tokenKey))
	return append(binary.BigEndian.AppendUint32(buffer, uint32(order.HashKey(tokenKey)>>32)), tokenKey[SlotPrefixBytes:]...)
}

// ConvertToTokenKey inverts AppendCompactTokenKey, and returns any other storage key unchanged.
func ConvertToTokenKey(storageKey []byte) []byte {
	if storageKey[0] != RowCompactToken {
		return storageKey
	}
	return BuildTokenKey(DecodeSlot(storageKey), storageKey[RecordPrefixBytes:])
}

// replyNotKept replaces a reply in LimitRecordedReply.
const replyNotKept = "-ERR the transaction with this token has run, but its reply was too large for a backup\r\n"

// LimitRecordedReply returns the row unchanged, unless it is a token whose value exceeds maxBytes, which only releases
// 358d835 and 387382e stored. That token keeps its outcome, with an error in place of its reply.
func (r Row) LimitRecordedReply(maxBytes int) Row {
	if len(r.Value) <= maxBytes || r.StorageKey[0] == RowRecord {
		return r
	}
	var token TokenRecord
	decoder, encoder := codec.NewDecoder(r.Value), codec.NewEncoder(nil)
	if SerializeTokenRecord(decoder, &token); decoder.Finish() != nil {
		return r
	}
	if token.Reply = []byte(replyNotKept); r.StorageKey[0] == RowCompactToken {
		token.Reply = AppendPackedReply(nil, token.Reply)
	}
	SerializeTokenRecord(encoder, &token)
	return Row{StorageKey: r.StorageKey, Value: encoder.GetBytes()}
}

// A packed reply is a sequence of codes. One below firstOKCode is followed by that many literal bytes. Any other
// stands for packedOK, once more than its distance from firstOKCode.
const (
	firstOKCode = 0xf0
	packedOK    = "+OK\r\n"
)

// AppendPackedReply appends reply in the packed form of a RowCompactToken.
func AppendPackedReply(packed, reply []byte) []byte {
	for isAfterOK := false; len(reply) > 0; isAfterOK = true {
		var literal []byte
		rest, hasOK := bytes.CutPrefix(reply, []byte(packedOK))
		if !hasOK {
			literal, rest, hasOK = bytes.Cut(reply, []byte(packedOK))
		}
		for chunk := range slices.Chunk(literal, firstOKCode-1) {
			packed = append(append(packed, byte(len(chunk))), chunk...)
		}
		if reply = rest; isAfterOK && len(literal) == 0 && packed[len(packed)-1] < 0xff {
			packed[len(packed)-1]++
		} else if hasOK {
			packed = append(packed, firstOKCode)
		}
	}
	return packed
}

// UnpackReply inverts AppendPackedReply.
func UnpackReply(packed []byte) (reply []byte) {
	for len(packed) > 0 {
		code, size := int(packed[0]), 1
		if code < firstOKCode {
			size = min(1+code, len(packed))
			reply = append(reply, packed[1:size]...)
		}
		for ; code >= firstOKCode; code-- {
			reply = append(reply, packedOK...)
		}
		packed = packed[size:]
	}
	return reply
}
