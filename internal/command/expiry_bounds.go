package command

import (
	"encoding/binary"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// ExpiryBounds describes keys of a read of several partitions, to all of which rule T11 applies each one's tombstone.
// A field is zero if no key has such a time.
type ExpiryBounds struct{ LatestTombstone, EarliestDeadline order.Milliseconds }

// An encoded ExpiryBounds starts with expiryBoundsType, with which no typed reply starts.
const expiryBoundsType, expiryBoundsBytes = 0, 17

// FindExpiryBounds returns the bounds of the keys of payload, with the deadlines that a Read at now has.
func FindExpiryBounds(state State, now order.Interval, payload []byte) (bounds ExpiryBounds) {
	x, err := acquireExecutor(state, now, payload)
	defer x.returnToPool()
	if x.isReading, x.rules.clusterVersion = true, formats.MaxCluster; err == nil {
		for _, e := range x.fetchProgramEntries() {
			bounds.MergeBounds(ExpiryBounds{e.Tombstone, e.Deadline})
		}
	}
	return bounds
}

// MergeBounds extends b to the keys of other.
func (b *ExpiryBounds) MergeBounds(other ExpiryBounds) {
	b.LatestTombstone = max(b.LatestTombstone, other.LatestTombstone)
	if other.EarliestDeadline != 0 && (b.EarliestDeadline == 0 || other.EarliestDeadline < b.EarliestDeadline) {
		b.EarliestDeadline = other.EarliestDeadline
	}
}

// HasConflict reports whether a tombstone expires a stored key.
func (b *ExpiryBounds) HasConflict() bool {
	return b.EarliestDeadline != 0 && b.EarliestDeadline <= b.LatestTombstone
}

// AddExpiryBounds returns reply behind the encoding of bounds, or unchanged if they are zero.
func AddExpiryBounds(reply []byte, bounds ExpiryBounds) []byte {
	if bounds == (ExpiryBounds{}) {
		return reply
	}
	encoded := append(make([]byte, 0, expiryBoundsBytes+len(reply)), expiryBoundsType)
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(bounds.LatestTombstone))
	return append(binary.BigEndian.AppendUint64(encoded, uint64(bounds.EarliestDeadline)), reply...)
}

// CutExpiryBounds is the inverse of AddExpiryBounds.
func CutExpiryBounds(encoded []byte) (reply []byte, bounds ExpiryBounds) {
	if len(encoded) <= expiryBoundsBytes || encoded[0] != expiryBoundsType {
		return encoded, bounds
	}
	return encoded[expiryBoundsBytes:], ExpiryBounds{order.Milliseconds(binary.BigEndian.Uint64(encoded[1:])), order.Milliseconds(binary.BigEndian.Uint64(encoded[9:]))}
}
