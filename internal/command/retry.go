package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// PendingRefunds maps each key to the counters that a sequence of unexecuted payloads attaches to it.
// DryRunWrite cannot see those.
type PendingRefunds map[order.KeyHash][]order.KeyHash

// AddPayload appends payload to the sequence, and returns the pending counters of the keys that it expires at once.
func (p PendingRefunds) AddPayload(now order.Timestamp, payload []byte) (counters []order.KeyHash) {
	x, err := acquireExecutor(nil, order.NewInstant(now.Add(refundLookahead)), payload)
	defer x.returnToPool()
	for index := 0; err == nil && index < len(x.program.instructions); index++ {
		switch i := &x.program.instructions[index]; {
		case i.Opcode == registry.OpcodeOnExpire:
			p.addCounter(i, rowformat.MaxRefunds)
		case refundsImmediately(i, x.now):
			counters = append(counters, p[order.HashKey(i.Words[0])]...)
		}
	}
	return sortDistinct(counters)
}

// addCounter adds the counter of an ONEXPIRE, and keeps the latest counterLimit of its key.
func (p PendingRefunds) addCounter(i *registry.Instruction, counterLimit int) {
	key, counter := order.HashKey(i.Words[0]), order.HashKey(i.Words[1])
	others := slices.DeleteFunc(p[key], func(other order.KeyHash) bool { return other == counter })
	p[key] = append(others[max(len(others)+1-counterLimit, 0):], counter)
}

// RetriedRefunds starts again once it has maxRetriedKeys, and keeps maxRetriedCounters for each.
const maxRetriedKeys, maxRetriedCounters = 1024, 128

// RetriedRefunds has the counters that payloads with undeclared keys attach when they are proposed again. One such retry
// can execute just before another, and replace the counters that the other has declared. The zero value is ready for use.
type RetriedRefunds struct{ counters PendingRefunds }

// AddPayload records a payload for which Execute has returned undeclared keys, or another that may precede a retry.
func (r *RetriedRefunds) AddPayload(payload []byte) {
	if r.counters == nil || len(r.counters) >= maxRetriedKeys {
		r.counters = PendingRefunds{}
	}
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	for index := 0; err == nil && index < len(x.program.instructions); index++ {
		if i := &x.program.instructions[index]; i.Opcode == registry.OpcodeOnExpire {
			r.counters.addCounter(i, maxRetriedCounters)
		}
	}
}

// FindCounters returns the recorded counters of the keys of payload, up to about maxDueRefunds.
func (r *RetriedRefunds) FindCounters(payload []byte) (counters []order.KeyHash) {
	if len(r.counters) == 0 {
		return nil
	}
	VisitKeys(payload, func(key []byte) {
		if len(counters) < maxDueRefunds {
			counters = append(counters, r.counters[order.HashKey(key)]...)
		}
	})
	return sortDistinct(counters)
}

// maxImmediateCounters bounds the results of FindImmediateCounters for one sequence, since every replica enqueues each key.
const maxImmediateCounters = 32 * maxRetriedCounters

// ImmediateExpiries is the state of FindImmediateCounters for one sequence of payloads. The zero value is ready for use.
type ImmediateExpiries struct {
	keys         map[order.KeyHash]bool
	counterCount int
}

// FindImmediateCounters is FindCounters for only the keys to which payload gives a past deadline.
// It skips the keys in earlier and adds the others: a later expiry in one sequence finds only its PendingRefunds.
func (r *RetriedRefunds) FindImmediateCounters(now order.Timestamp, payload []byte, earlier *ImmediateExpiries) (counters []order.KeyHash) {
	if len(r.counters) == 0 {
		return nil
	}
	if earlier.keys == nil {
		earlier.keys = map[order.KeyHash]bool{}
	}
	x, err := acquireExecutor(nil, order.NewInstant(now.Add(refundLookahead)), payload)
	defer x.returnToPool()
	for index := 0; err == nil && index < len(x.program.instructions) && earlier.counterCount < maxImmediateCounters; index++ {
		if i := &x.program.instructions[index]; refundsImmediately(i, x.now) {
			if key := order.HashKey(i.Words[0]); !earlier.keys[key] {
				earlier.keys[key] = true
				earlier.counterCount += len(r.counters[key])
				counters = append(counters, r.counters[key]...)
			}
		}
	}
	return sortDistinct(counters)
}

// refundsImmediately reports whether the instruction gives its only key a past deadline, and keeps its refunds.
func refundsImmediately(i *registry.Instruction, now interval) bool {
	return hasTrait(i, registry.TraitRefundsAtOnce) && expiresBy(i, now)
}

// mayRefundImmediately reports whether refundsImmediately holds at any time.
func mayRefundImmediately(i *registry.Instruction) bool {
	return hasTrait(i, registry.TraitRefundsAtOnce) && i.HasOption(registry.OptionExpiry) && (i.HasOption(registry.OptionAbsolute) || i.Expiry <= 0)
}

// mayAccessUnnamedKeys reports whether the instruction keeps its order with all others of its connection in its slots (rule 21).
func mayAccessUnnamedKeys(i *registry.Instruction) bool {
	return hasTrait(i, registry.TraitScript) || mayRefundImmediately(i)
}

// listUndeclaredKeys adds the counters that the next attempt may need as well, since that has a later time bounds.
func (x *executor) listUndeclaredKeys() []order.KeyHash {
	x.discardEntries()
	for _, e := range x.fetchProgramEntries() {
		if e.IsExpired(x.now.earliest+order.ConvertDuration(refundLookahead)) && len(x.undeclared) < 2*maxDueRefunds {
			for _, refund := range e.Refunds {
				x.undeclared = append(x.undeclared, order.HashKey(refund.Counter))
			}
		}
	}
	return slices.DeleteFunc(sortDistinct(x.undeclared), x.isDeclared)
}
