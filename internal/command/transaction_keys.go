package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// ListKeysByKind returns the keys of the CHECKs of payload, and those of its commands that Redis has. Both are nil if payload is malformed.
func ListKeysByKind(payload []byte) (checkedKeys, standardKeys [][]byte) {
	var decoded program
	if decoded.decodePayload(payload) != nil {
		return nil, nil
	}
	for index := range decoded.instructions {
		if i := &decoded.instructions[index]; i.Opcode == registry.OpcodeCheck {
			checkedKeys = slices.AppendSeq(checkedKeys, iterateInstructionKeys(i))
		} else if i.Opcode != registry.OpcodeOnExpire {
			standardKeys = slices.AppendSeq(standardKeys, iterateInstructionKeys(i))
		}
	}
	return checkedKeys, standardKeys
}
