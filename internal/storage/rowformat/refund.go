package rowformat

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// MaxRefunds bounds the counters that ONEXPIRE attaches to one key.
const MaxRefunds = 16

// Incarnation identifies the lifetime of a counter, from its creation to its deletion or expiry. An overwrite keeps it.
// It is zero until a refund is bound to the counter.
type Incarnation uint64

// Backups and slot migrations copy incarnations. An export has none, so that its lines can be edited and merged:
// it omits the refunds of ended counters, and an import binds the others again.

// PendingIncarnation marks a refund in a result of EncodeKey that the row write binds. No counter has it.
const PendingIncarnation Incarnation = 1

// StoredRefund is an amount to add to a counter when a key expires.
type StoredRefund struct {
	Counter []byte
	Amount  int64
	// Incarnation is the only one of counter that receives amount (rule T15). It is zero in an unbound refund, which
	// a release up to 482090b stored, and which follows rule T10.
	Incarnation Incarnation
}

// IsBound reports whether the refund ends with its counter.
func (r StoredRefund) IsBound() bool { return r.Incarnation != 0 }

// OmitEndedRefunds returns a row of snapshot without the bound refunds whose counter has ended by now.
func (r Row) OmitEndedRefunds(snapshot RowScanner, now order.Timestamp) Row {
	var stored Record
	if !r.HasRefunds() || r.Value[0]>>4 < IncarnationRecordVersion || stored.DecodeRecord(r.Value) != nil {
		return r
	}
	stored.Refunds = slices.DeleteFunc(stored.Refunds, func(r StoredRefund) bool {
		if !r.IsBound() {
			return false
		}
		counter := ScanRecord(snapshot, r.Counter)
		return counter.Incarnation != r.Incarnation || counter.IsExpired(order.ConvertTimestamp(now))
	})
	return Row{StorageKey: r.StorageKey, Value: stored.AppendTo(nil)}
}

// AppendPendingCounters appends the counters that bindPendingRefunds accesses for a valid row.
func (r Row) AppendPendingCounters(keys []order.KeyHash) []order.KeyHash {
	var stored Record
	if r.HasRefunds() && stored.DecodeRecord(r.Value) == nil {
		for _, refund := range stored.Refunds {
			if refund.Incarnation == PendingIncarnation {
				keys = append(keys, order.HashKey(refund.Counter))
			}
		}
	}
	return keys
}
