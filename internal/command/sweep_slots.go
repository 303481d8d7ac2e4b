package command

import (
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
)

// SplitSweepsBySlot replaces each sweep of keys or tombstones in several slots by one for each slot. It keeps the other operations.
func SplitSweepsBySlot(operations []Operation) (split []Operation) {
	for _, operation := range operations {
		var decoded program
		if decoded.decodePayload(operation.Payload) != nil || !decoded.isSingle(registry.OpcodeSweepKeys) && !decoded.isSingle(registry.OpcodeClearTombstones) {
			split = append(split, operation)
			continue
		}
		parts := splitSweep(decoded.instructions[0])
		for _, slot := range slices.Sorted(maps.Keys(parts)) {
			sweep := program{instructions: []registry.Instruction{parts[slot]}}
			split = append(split, sweep.buildOperation(KindWrite, slot, sweep.hashClientKeys()))
		}
	}
	return split
}

// splitSweep relies on each counter being in the slot of the key that refunds it.
func splitSweep(sweep registry.Instruction) map[uint16]registry.Instruction {
	keyCount, empty := len(sweep.Words), sweep
	if empty.Words = nil; sweep.Opcode == registry.OpcodeSweepKeys { // The last Amount words are counters.
		keyCount, empty.Amount = keyCount-int(sweep.Amount), 0
	}
	parts := map[uint16]registry.Instruction{}
	for index, word := range sweep.Words {
		slot := slotmap.GetSlot(word)
		part, exists := parts[slot]
		if !exists {
			part = empty
		}
		if part.Words = append(part.Words, word); index >= keyCount {
			part.Amount++
		}
		parts[slot] = part
	}
	return parts
}
