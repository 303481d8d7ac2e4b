package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// DryRun describes what a write would touch beyond its payload if it executed soon. It is only a hint.
type DryRun struct {
	// UndeclaredKeys are the counters that it may refund, other than the Keys of its Operation. Execute reports any that are missing.
	UndeclaredKeys []order.KeyHash
	// RewrittenBytes has the length of each value of at least LongValueBytes that the store would write again.
	RewrittenBytes map[order.KeyHash]int
	// CopiedBytes sums those lengths over the instructions for which copiesValue holds.
	CopiedBytes int
	// ReplyBytes is the length of the values in the reply.
	ReplyBytes int
	// Guard is nil unless the write is a transaction that fails a check, and a guard could show that.
	Guard *order.Guard
}

// DryRunWrite returns the DryRun of payload at now.
func DryRunWrite(state State, now order.Timestamp, payload []byte) (dryRun DryRun) {
	x, err := acquireExecutor(state, order.NewInstant(now.Add(refundLookahead)), payload)
	defer x.returnToPool()
	if err != nil || x.program.isSingle(registry.OpcodeSweepKeys) || x.program.isSingle(registry.OpcodeWriteRows) {
		return dryRun
	}
	dryRun.Guard = x.buildGuard()
	dryRun.UndeclaredKeys = x.findUndeclaredKeys()
	for _, e := range x.entries.list {
		if e.GetLength() >= rowformat.LongValueBytes || x.program.hasInvocation {
			dryRun.RewrittenBytes, dryRun.CopiedBytes = x.findRewrittenValues()
			break
		}
	}
	x.program.visitReturnedKeys(func(key []byte) {
		dryRun.ReplyBytes = min(dryRun.ReplyBytes+x.fetchEntry(key).GetLength(), registry.MaxReplyBytes)
	})
	return dryRun
}

func (x *executor) findRewrittenValues() (lengths map[order.KeyHash]int, copiedBytes int) {
	lengths = map[order.KeyHash]int{}
	for index := range x.program.instructions {
		i := &x.program.instructions[index]
		length := estimateStoredLength(i)
		if hasTrait(i, registry.TraitRewritesValue) {
			length = max(length, x.fetchEntry(i.Words[0]).GetLength())
		}
		if length < rowformat.LongValueBytes {
			continue
		}
		hash := order.HashKey(i.Words[0])
		lengths[hash] = max(lengths[hash], length)
		if copiesValue(i) {
			copiedBytes += length
		}
	}
	return lengths, min(copiedBytes, maxCopiedBytes)
}

// copiesValue reports whether each execution builds a new copy of the first key's value, which no checkpoint coalesces.
func copiesValue(i *registry.Instruction) bool {
	return i.Invocation != nil && hasTrait(i, registry.TraitRewritesValue)
}

// returnsValues reports whether the reply contains the values of the instruction's keys.
func returnsValues(i *registry.Instruction) bool {
	return hasTrait(i, registry.TraitReturnsValues) || i.HasOption(registry.OptionReturnOld)
}

// visitReturnedKeys visits the keys whose values the reply contains, duplicates included.
func (p *program) visitReturnedKeys(visit func(key []byte)) {
	for index := range p.instructions {
		if i := &p.instructions[index]; returnsValues(i) {
			for key := range iterateInstructionKeys(i) {
				visit(key)
			}
		}
	}
}
