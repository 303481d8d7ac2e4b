package command

import (
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// assumedTokenValueBytes is the least that DryRun counts for a value in the reply that a token stores. Every replica
// keeps that reply, and the value may be on disk or may grow before the write executes.
const assumedTokenValueBytes = rowformat.MaxValueBytes / 8

// DryRun describes what a write would touch beyond its payload if it executed soon. It is only a hint.
type DryRun struct {
	// UndeclaredKeys are the counters that it may refund, other than the Keys of its Operation. Execute reports any that are missing.
	UndeclaredKeys []order.KeyHash
	// RewrittenBytes has the length of each value of at least LongValueBytes that the store would write again.
	RewrittenBytes map[order.KeyHash]int
	// ReplyBytes is the length of the values in the reply.
	ReplyBytes int
}

// DryRunWrite returns the DryRun of payload at now.
func DryRunWrite(state State, now order.Timestamp, payload []byte) (dryRun DryRun) {
	x, err := acquireExecutor(state, order.NewInstant(now.Add(refundLookahead)), payload)
	defer x.returnToPool()
	if err != nil || x.program.isSingle(opcodeSweepKeys) || x.program.isSingle(opcodeWriteRows) {
		return dryRun
	}
	dryRun.UndeclaredKeys = x.findUndeclaredKeys()
	for _, e := range x.entries.list {
		if e.GetLength() >= rowformat.LongValueBytes {
			dryRun.RewrittenBytes = x.findRewrittenValues()
			break
		}
	}
	x.program.visitReturnedKeys(func(key []byte) {
		length := x.fetchEntry(key).GetLength()
		if x.program.tokenKey != nil {
			length = max(length, assumedTokenValueBytes)
		}
		dryRun.ReplyBytes = min(dryRun.ReplyBytes+length, MaxReplyBytes)
	})
	return dryRun
}

func (x *executor) findRewrittenValues() map[order.KeyHash]int {
	lengths := map[order.KeyHash]int{}
	for index := range x.program.instructions {
		if i := &x.program.instructions[index]; i.rewritesValue() {
			if e := x.fetchEntry(i.words[0]); e.GetLength() >= rowformat.LongValueBytes {
				lengths[e.hash] = e.GetLength()
			}
		}
	}
	return lengths
}

// rewritesValue reports whether a client's instruction keeps the value of its key, which the store then writes again.
func (i *instruction) rewritesValue() bool {
	const rewritingOpcodes = 1<<opcodeGetExpire | 1<<opcodeAppend | 1<<opcodeExpire | 1<<opcodePersist | 1<<opcodeOnExpire | 1<<opcodeWatch
	return uint64(rewritingOpcodes)>>i.opcode&1 != 0
}

// returnsValues reports whether the reply contains the values of the instruction's keys.
func (i *instruction) returnsValues() bool {
	const returningOpcodes = 1<<opcodeGet | 1<<opcodeGetMany | 1<<opcodeStaleGet | 1<<opcodeGetDelete | 1<<opcodeGetExpire
	return uint64(returningOpcodes)>>i.opcode&1 != 0 || i.hasOption(optionReturnOld)
}

// visitReturnedKeys visits the keys whose values the reply contains, duplicates included.
func (p *program) visitReturnedKeys(visit func(key []byte)) {
	for index := range p.instructions {
		if i := &p.instructions[index]; i.returnsValues() {
			for key := range i.iterateKeys() {
				visit(key)
			}
		}
	}
}
