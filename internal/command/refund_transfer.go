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
