package command

import "github.com/vurelia/onetrip/internal/command/registry"

// IsClientWrite reports whether a pause of writes refuses payload, which may be a piece. It is false for reads, WATCH, RESOLVE and
// PUBLISH, and for the proposals of the sweep, of slot migrations and of imports.
func IsClientWrite(payload []byte) bool {
	if decoded, isPiece := decodePiece(payload); isPiece {
		return decoded.usesVerdicts || IsClientWrite(decoded.transaction) // Only a client's write uses verdicts.
	}
	var decoded program
	if decoded.decodePayload(payload) != nil {
		return true
	}
	for index := range decoded.instructions {
		switch i := &decoded.instructions[index]; {
		case i.Opcode == registry.OpcodeChangeOffset || hasTrait(i, registry.TraitInternal):
			return false
		case i.Opcode == registry.OpcodeWatch || i.Opcode == registry.OpcodeCheck || i.Opcode == registry.OpcodeResolve:
		case !hasTrait(i, registry.TraitReadOnly|registry.TraitPublishes):
			return true
		}
	}
	return false
}
