package command

import (
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// bindPendingRefunds follows the write of all rows of a proposal. A refund whose counter is missing becomes unbound,
// so an import creates no key that its source lacks, and that counter may follow in another file.
func (x *executor) bindPendingRefunds() {
	for _, e := range x.entries.list {
		for index := range e.Refunds {
			if r := &e.Refunds[index]; r.Incarnation == rowformat.PendingIncarnation {
				r.Incarnation = 0
				if counter := x.loadCounter(r.Counter, 0); counter != nil && counter.HasValue {
					r.Incarnation = x.assignIncarnation(counter)
				}
			}
		}
	}
}

// hasPendingRefund agrees with rowformat.Row.OmitEndedRefunds, by which an import checks the cluster. Cluster version 1 also
// counts a refund whose counter has ended.
func (x *executor) hasPendingRefund(e *entry) (isPending bool) {
	if x.GetClusterVersion() < 2 {
		return len(e.Refunds) > 0
	}
	for _, r := range e.Refunds { // One retry declares every counter.
		if !r.IsBound() {
			return true
		}
		counter := x.loadCounter(r.Counter, 0)
		isPending = isPending || counter == nil || counter.Incarnation == r.Incarnation && !counter.IsExpired(x.now.earliest)
	}
	return isPending
}
