package command

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The result of an unbound refund depends on an order of deadlines that disagreeing clocks cannot tell. So under cluster
// version 2 the sweep binds each one whose counter exists (rule T15). It creates no counter, which a later import may bring.

// HasUnboundRefunds reports whether row is a record with such a refund.
func HasUnboundRefunds(row rowformat.Row) bool {
	if !row.HasRefunds() {
		return false
	}
	var refunds [2]rowformat.StoredRefund
	stored := rowformat.Record{Refunds: refunds[:0]}
	return stored.DecodeRecord(row.Value) == nil && slices.ContainsFunc(stored.Refunds, func(r rowformat.StoredRefund) bool { return !r.IsBound() })
}

func isBindable(counter *rowformat.Record, now order.Milliseconds) bool {
	return counter.HasValue && counter.Type == rowformat.TypeString && !counter.IsExpired(now)
}

// CompileRefundBinding returns the proposal that binds the refunds of row, if isNeeded. It needs cluster version 2.
// The operation has no payload while the slot of row is loading, and must then be compiled again.
func CompileRefundBinding(rows RowReader, row rowformat.Row, now order.Timestamp) (operation Operation, isNeeded bool) {
	var stored rowformat.Record
	if !HasUnboundRefunds(row) || stored.DecodeRecord(row.Value) != nil || stored.IsExpired(order.ConvertTimestamp(now)) {
		return Operation{}, false
	}
	slot, keys := rowformat.DecodeSlot(row.StorageKey), [][]byte{bytes.Clone(row.GetKeyName())}
	if isSlotLoading(rows, slot) {
		return Operation{}, true
	}
	for _, refund := range stored.Refunds {
		if !refund.IsBound() && isBindable(new(readKeyRecord(rows, refund.Counter)), order.ConvertTimestamp(now)) {
			keys = append(keys, bytes.Clone(refund.Counter))
		}
	}
	binding := program{instructions: []registry.Instruction{{Opcode: registry.OpcodeBindRefunds, Words: keys}}}
	return binding.buildOperation(KindWrite, slot, binding.hashClientKeys()), len(keys) > 1
}

// bindRefunds binds the refunds of the first key to those of the others. It follows loadKeys, and invalidates no WATCH.
func (x *executor) bindRefunds(i *registry.Instruction) {
	e := x.fetchEntry(i.Words[0])
	for index := range e.Refunds {
		r := &e.Refunds[index]
		if r.IsBound() || !slices.ContainsFunc(i.Words[1:], func(key []byte) bool { return bytes.Equal(key, r.Counter) }) {
			continue
		}
		if counter := x.fetchEntry(r.Counter); isBindable(&counter.Record, x.now.earliest) {
			r.Incarnation, e.isDirty = x.assignIncarnation(counter), true
		}
	}
	x.reply.WriteConstant(resp.OK)
}
