package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Backups and slot migrations copy incarnations. An export has none, so that its lines can be edited and merged:
// it omits the refunds of ended counters, and an import binds the others again.

// pendingIncarnation marks a refund in a result of EncodeKey that the row write binds. No counter has it.
const pendingIncarnation incarnation = 1

// OmitEndedRefunds returns a row of snapshot without the bound refunds whose counter has ended by now.
func (r Row) OmitEndedRefunds(snapshot RowScanner, now order.Timestamp) Row {
	var stored record
	if !r.HasRefunds() || !hasVersion(r.Value, incarnationRecordVersion) || stored.decodeRecord(r.Value) != nil {
		return r
	}
	stored.refunds = slices.DeleteFunc(stored.refunds, func(r refund) bool {
		if !r.isBound() {
			return false
		}
		counter := scanRecord(snapshot, r.counter)
		return counter.incarnation != r.incarnation || counter.isExpired(convertTimestamp(now))
	})
	return Row{StorageKey: r.StorageKey, Value: stored.appendTo(nil)}
}

// appendPendingCounters appends the counters that bindPendingRefunds accesses for a valid row.
func (r Row) appendPendingCounters(keys []order.KeyHash) []order.KeyHash {
	var stored record
	if r.HasRefunds() && stored.decodeRecord(r.Value) == nil {
		for _, refund := range stored.refunds {
			if refund.incarnation == pendingIncarnation {
				keys = append(keys, order.HashKey(refund.counter))
			}
		}
	}
	return keys
}

// bindPendingRefunds follows the write of all rows of a proposal. A refund whose counter is missing becomes unbound,
// so an import creates no key that its source lacks, and that counter may follow in another file.
func (x *executor) bindPendingRefunds() {
	for _, e := range x.entries.list {
		for index := range e.refunds {
			if r := &e.refunds[index]; r.incarnation == pendingIncarnation {
				r.incarnation = 0
				if counter := x.loadCounter(r.counter, 0); counter != nil && counter.hasValue {
					r.incarnation = x.assignIncarnation(counter)
				}
			}
		}
	}
}
