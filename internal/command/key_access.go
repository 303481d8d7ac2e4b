package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// VisitKeyAccesses is VisitKeys that also reports whether an instruction that can write names the key.
func VisitKeyAccesses(payload []byte, visit func(key []byte, isWritten bool)) {
	// The program of a piece lacks the instructions that also name another partition's keys.
	if decoded, isPiece := decodePiece(payload); isPiece {
		VisitKeyAccesses(decoded.transaction, func(key []byte, isWritten bool) {
			if !decoded.isForeignKey(key) {
				visit(key, isWritten)
			}
		})
		return
	}
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	if err != nil {
		return
	}
	written := map[string]bool{}
	for index := range x.program.instructions {
		if i := &x.program.instructions[index]; !hasTrait(i, registry.TraitReadOnly) && i.Opcode != registry.OpcodeCheck {
			for key := range iterateInstructionKeys(i) {
				written[string(key)] = true
			}
		}
	}
	for key := range x.program.iterateKeys() {
		visit(key, written[string(key)])
	}
}
