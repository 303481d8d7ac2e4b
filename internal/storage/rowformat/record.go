package rowformat

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/integer"
)

const (
	// MaxKeyBytes bounds a key or a token.
	MaxKeyBytes = 4 << 10
	// MaxValueBytes bounds a value.
	MaxValueBytes = 1 << 20
)

// Record is the stored state of a client key. A record without a value exists only to hold a
// Tombstone, or the watch marker or ScriptTime of an absent key until its deadline.
type Record struct {
	HasValue bool
	// Type is TypeString unless HasValue.
	Type ValueType
	// If LargeValue is not nil, value has only the bytes appended to it, and loadValue returns the whole value.
	LargeValue *LargeValue
	Value      []byte
	// Deadline is zero if there is none.
	Deadline order.Milliseconds
	// HasLegacyDeadline is explained in legacy_deadline.go.
	HasLegacyDeadline bool
	// With HasAbsoluteDeadline, a client has set the Unix time Deadline + UnixOffset.
	HasAbsoluteDeadline bool
	UnixOffset          order.Milliseconds
	Provisional         ProvisionalDeadline
	Refunds             []StoredRefund
	// WatchMarker encodes the position of the first WATCH since the last modification, if any.
	WatchMarker []byte
	// ScriptTime is zero, or the last result of TIME in a script with this key, in microseconds since 1970.
	ScriptTime int64
	// Tombstone is the deadline at which the key last expired, or zero. See rules T10 to T12.
	Tombstone   order.Milliseconds
	Incarnation Incarnation
}

const (
	// deadlineRecordVersion replaces rowVersion in a record whose deadline is not a legacy one.
	deadlineRecordVersion = 2
	// TombstoneRecordVersion is deadlineRecordVersion with a tombstone after the first byte.
	TombstoneRecordVersion = 3
	// IncarnationRecordVersion is TombstoneRecordVersion with an incarnation after the tombstone and after each refund.
	IncarnationRecordVersion = 4
	// collectionRecordVersion is IncarnationRecordVersion with a type after the incarnation. No string has it.
	collectionRecordVersion = 5
	// These are IncarnationRecordVersion and collectionRecordVersion with UnixOffset in place of the provisional deadline.
	absoluteRecordVersion           = 6
	absoluteCollectionRecordVersion = 7
)

// The flags in the first byte of a record.
const (
	recordHasValue uint8 = 1 << iota
	recordHasDeadline
	recordHasRefunds
	recordHasWatchMarker
)

// IsExpired reports whether now is past the deadline. As in Redis, a key is alive at its deadline.
func (r *Record) IsExpired(now order.Milliseconds) bool { return r.Deadline != 0 && r.Deadline < now }

// IsEmpty reports whether the record needs no row.
func (r *Record) IsEmpty() bool { return !r.HasValue && !r.hasMarkerField() && r.Tombstone == 0 }

// ClearRecord keeps only the tombstone.
func (r *Record) ClearRecord() { *r = Record{Tombstone: r.Tombstone} }

// GetLength returns the length of the whole value.
func (r *Record) GetLength() int { return r.LargeValue.GetLength() + len(r.Value) }

// GetInteger returns the value as an integer, or 0 for an absent key.
func (r *Record) GetInteger() (value int64, isInteger bool) {
	if !r.HasValue || r.LargeValue != nil {
		return 0, !r.HasValue
	}
	return integer.ParseCanonical(r.Value)
}

// serializeRecord serializes a record. A decoder needs a zeroed record.
func serializeRecord(c *codec.Coder, r *Record) {
	version := uint8(rowVersion)
	switch input := c.GetBytes(); {
	case c.IsDecoding() && len(input) > 0:
		version = min(max(input[0]>>4, rowVersion), absoluteCollectionRecordVersion)
	case r.HasAbsoluteDeadline && r.Type != TypeString:
		version = absoluteCollectionRecordVersion
	case r.HasAbsoluteDeadline:
		version = absoluteRecordVersion
	case r.Type != TypeString:
		version = collectionRecordVersion
	case r.Incarnation != 0 || slices.ContainsFunc(r.Refunds, StoredRefund.IsBound):
		version = IncarnationRecordVersion
	case r.Tombstone != 0:
		version = TombstoneRecordVersion
	case r.Deadline != 0 && !r.HasLegacyDeadline:
		version = deadlineRecordVersion
	}
	flags := codec.VersionAndFlags(c, "record", version, codec.SelectFlag(r.HasValue, recordHasValue)|
		codec.SelectFlag(r.Deadline != 0, recordHasDeadline)|codec.SelectFlag(len(r.Refunds) > 0, recordHasRefunds)|
		codec.SelectFlag(r.hasMarkerField(), recordHasWatchMarker))
	if version >= TombstoneRecordVersion {
		codec.Signed(c, &r.Tombstone, 0)
	}
	if version >= IncarnationRecordVersion {
		if codec.Unsigned(c, &r.Incarnation); version == collectionRecordVersion || version == absoluteCollectionRecordVersion {
			serializeCollectionType(c, &r.Type)
		}
	}
	if flags&recordHasDeadline != 0 {
		codec.Signed(c, &r.Deadline, 0)
		r.HasLegacyDeadline, r.HasAbsoluteDeadline = version == rowVersion, version == absoluteRecordVersion || version == absoluteCollectionRecordVersion
		if r.HasAbsoluteDeadline {
			codec.Signed(c, &r.UnixOffset, 0)
		} else if !r.HasLegacyDeadline {
			serializeProvisional(c, &r.Provisional)
		}
	}
	if flags&recordHasRefunds != 0 {
		refundCount := codec.Length(c, len(r.Refunds))
		if c.IsDecoding() {
			r.Refunds = slices.Grow(r.Refunds, refundCount)[:refundCount]
		}
		for index := range r.Refunds {
			codec.Bytes(c, &r.Refunds[index].Counter)
			codec.Signed(c, &r.Refunds[index].Amount, 0)
			if version >= IncarnationRecordVersion {
				codec.Unsigned(c, &r.Refunds[index].Incarnation)
			}
		}
	}
	if flags&recordHasWatchMarker != 0 {
		serializeMarkerField(c, r)
	}
	if r.HasValue = flags&recordHasValue != 0; r.HasValue {
		codec.Bytes(c, &r.Value)
	}
}

// DecodeRecord fills a zeroed record, whose byte slices then alias encoded.
func (r *Record) DecodeRecord(encoded []byte) error {
	decoder := codec.NewDecoder(encoded)
	serializeRecord(decoder, r)
	return decoder.Finish()
}

// AppendTo appends the encoded record to buffer.
func (r *Record) AppendTo(buffer []byte) []byte {
	encoder := codec.NewEncoder(buffer)
	serializeRecord(encoder, r)
	return encoder.GetBytes()
}
