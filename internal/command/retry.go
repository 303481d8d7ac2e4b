package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/order"
)

// PendingRefunds maps each key to the counters that a sequence of unexecuted payloads attaches to it.
// PreviewWrite cannot see those.
type PendingRefunds map[order.KeyHash][]order.KeyHash

// AddPayload appends payload to the sequence, and returns the pending counters of the keys that it expires at once.
func (p PendingRefunds) AddPayload(now order.Timestamp, payload []byte) (counters []order.KeyHash) {
	x, err := acquireExecutor(nil, order.NewInstant(now.Add(refundLookahead)), payload)
	defer x.returnToPool()
	for index := 0; err == nil && index < len(x.program.instructions); index++ {
		switch i := &x.program.instructions[index]; {
		case i.opcode == opcodeOnExpire:
			key, counter := order.HashKey(i.words[0]), order.HashKey(i.words[1])
			others := slices.DeleteFunc(p[key], func(other order.KeyHash) bool { return other == counter })
			p[key] = append(others[max(len(others)+1-maxRefunds, 0):], counter)
		case i.refundsImmediately(x.now):
			counters = append(counters, p[order.HashKey(i.words[0])]...)
		}
	}
	return sortDistinct(counters)
}

// refundsImmediately reports whether the instruction gives its only key a past deadline, and keeps its refunds.
func (i *instruction) refundsImmediately(now interval) bool {
	return (i.opcode == opcodeExpire || i.opcode == opcodeGetExpire || i.opcode == opcodeBoundedIncrement) && i.expiresBy(now)
}

// listUndeclaredKeys adds the counters that the next attempt may need as well, since that has a later stamp.
func (x *executor) listUndeclaredKeys() []order.KeyHash {
	x.discardEntries()
	for _, e := range x.fetchProgramEntries() {
		if e.isExpired(x.now.earliest+convertDuration(refundLookahead)) && len(x.undeclared) < 2*maxDueRefunds {
			for _, refund := range e.refunds {
				x.undeclared = append(x.undeclared, order.HashKey(refund.counter))
			}
		}
	}
	return slices.DeleteFunc(sortDistinct(x.undeclared), x.isDeclared)
}
