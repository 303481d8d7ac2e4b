package command

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// milliseconds is a duration, or an instant in the cluster time or the Unix time.
type milliseconds int64

func convertDuration(duration time.Duration) milliseconds {
	return milliseconds(duration.Milliseconds())
}

func convertTimestamp(timestamp order.Timestamp) milliseconds {
	return convertDuration(time.Duration(timestamp))
}

// record is the stored state of a client key. A record without a value exists only to hold a
// tombstone, or the watch marker of an absent key until its deadline.
type record struct {
	hasValue bool
	// If large value is not nil, value has only the bytes appended to it, and loadValue returns the whole value.
	largeValue *LargeValue
	value      []byte
	// deadline is zero if there is none.
	deadline milliseconds
	// hasLegacyDeadline is explained in legacy_deadline.go.
	hasLegacyDeadline bool
	provisional       provisionalDeadline
	refunds           []refund
	// watchMarker encodes the position of the first WATCH since the last modification, if any.
	watchMarker []byte
	// tombstone is the deadline at which the key last expired, or zero. See tombstone.go.
	tombstone   milliseconds
	incarnation incarnation
}

const (
	// deadlineRecordVersion replaces rowVersion in a record whose deadline is not a legacy one.
	deadlineRecordVersion = 2
	// tombstoneRecordVersion is deadlineRecordVersion with a tombstone after the first byte.
	tombstoneRecordVersion = 3
	// incarnationRecordVersion is tombstoneRecordVersion with an incarnation after the tombstone and after each refund.
	incarnationRecordVersion = 4
)

// The flags in the first byte of a record.
const (
	recordHasValue uint8 = 1 << iota
	recordHasDeadline
	recordHasRefunds
	recordHasWatchMarker
)

// isExpired reports whether now is past the deadline. As in Redis, a key is alive at its deadline.
func (r *record) isExpired(now milliseconds) bool { return r.deadline != 0 && r.deadline < now }

func (r *record) isEmpty() bool { return !r.hasValue && r.watchMarker == nil && r.tombstone == 0 }

// clearRecord keeps only the tombstone.
func (r *record) clearRecord() { *r = record{tombstone: r.tombstone} }

func (r *record) getLength() int { return r.largeValue.GetLength() + len(r.value) }

// getInteger returns the value as an integer, or 0 for an absent key.
func (r *record) getInteger() (value int64, isInteger bool) {
	if !r.hasValue || r.largeValue != nil {
		return 0, !r.hasValue
	}
	return parseInteger(r.value)
}

// serializeRecord serializes a record. A decoder needs a zeroed record.
func serializeRecord(c *codec.Coder, r *record) {
	version := uint8(rowVersion)
	switch input := c.GetBytes(); {
	case c.IsDecoding() && len(input) > 0:
		version = min(max(input[0]>>4, rowVersion), incarnationRecordVersion)
	case r.incarnation != 0 || slices.ContainsFunc(r.refunds, refund.isBound):
		version = incarnationRecordVersion
	case r.tombstone != 0:
		version = tombstoneRecordVersion
	case r.deadline != 0 && !r.hasLegacyDeadline:
		version = deadlineRecordVersion
	}
	flags := serializeVersionAndFlags(c, "record", version, selectFlag(r.hasValue, recordHasValue)|
		selectFlag(r.deadline != 0, recordHasDeadline)|selectFlag(len(r.refunds) > 0, recordHasRefunds)|
		selectFlag(r.watchMarker != nil, recordHasWatchMarker))
	if version >= tombstoneRecordVersion {
		codec.Signed(c, &r.tombstone, 0)
	}
	if version == incarnationRecordVersion {
		codec.Unsigned(c, &r.incarnation)
	}
	if flags&recordHasDeadline != 0 {
		codec.Signed(c, &r.deadline, 0)
		if r.hasLegacyDeadline = version == rowVersion; !r.hasLegacyDeadline {
			serializeProvisional(c, &r.provisional)
		}
	}
	if flags&recordHasRefunds != 0 {
		refundCount := codec.Length(c, len(r.refunds))
		if c.IsDecoding() {
			r.refunds = slices.Grow(r.refunds, refundCount)[:refundCount]
		}
		for index := range r.refunds {
			codec.Bytes(c, &r.refunds[index].counter)
			codec.Signed(c, &r.refunds[index].amount, 0)
			if version == incarnationRecordVersion {
				codec.Unsigned(c, &r.refunds[index].incarnation)
			}
		}
	}
	if flags&recordHasWatchMarker != 0 {
		codec.Bytes(c, &r.watchMarker)
	}
	if r.hasValue = flags&recordHasValue != 0; r.hasValue {
		codec.Bytes(c, &r.value)
	}
}

// decodeRecord fills a zeroed record, whose byte slices then alias encoded.
func (r *record) decodeRecord(encoded []byte) error {
	decoder := codec.NewDecoder(encoded)
	serializeRecord(decoder, r)
	return decoder.Finish()
}

func (r *record) appendTo(buffer []byte) []byte {
	encoder := codec.NewEncoder(buffer)
	serializeRecord(encoder, r)
	return encoder.GetBytes()
}
