package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// CompileAsRead is Compile, but returns a KindRead for a transaction with keys that only reads and has no watch, check or token.
func (t *Transaction) CompileAsRead(watches []Watch) (Operation, error) {
	isReadOnly := len(watches) == 0 && t.program.tokenKey == nil &&
		!slices.ContainsFunc(t.specs, func(spec *registry.Spec) bool { return spec.Class != registry.ClassRead })
	operation, err := t.Compile(watches)
	if isReadOnly && err == nil && operation.Kind == KindWrite {
		operation.Kind = KindRead
	}
	return operation, err
}

// MergeReads returns one read-only transaction of reads, whose reply is the array of their replies.
// isMerged is false if one of them is no plain command, or if they exceed the limits of a transaction.
func MergeReads(reads []*Operation) (merged Operation, isMerged bool) {
	var compiled program
	compiled.startTransaction()
	byteCount := 0
	for _, read := range reads {
		var decoded program
		if byteCount += len(read.Payload); byteCount > MaxRequestBytes || decoded.decodePayload(read.Payload) != nil || decoded.isTransaction {
			return Operation{}, false
		}
		compiled.addInstruction(&decoded.instructions[0])
	}
	merged, err := compiled.buildMultiKeyWrite(reads[0].Slot)
	merged.Kind, merged.IsMultiSlot = KindRead, true
	return merged, err == nil
}
