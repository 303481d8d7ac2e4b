package command

import (
	"fmt"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// validateProgram returns an error for a flag, an option, an enumerated value or a combination that this binary does not implement.
func (p *program) validateProgram(payload []byte) error {
	if p.isPiece {
		return errPieceAsProposal
	}
	return p.validateInstructions(payload)
}

// validateInstructions is validateProgram that allows a piece.
func (p *program) validateInstructions(payload []byte) error {
	if flags := payload[0] & 0xf &^ getKnownTimeBoundsFlags(payload); p.isTimeBounded && flags != 0 {
		return fmt.Errorf("time bounds have the unknown flags %#x", flags)
	}
	if p.step != nil && (p.step.Result > SlotPurged || !p.isSingle(registry.OpcodeWriteRows)) {
		return fmt.Errorf("slot migration step has the unknown result %d, or is not a row write", p.step.Result)
	}
	for index := range p.instructions {
		i := &p.instructions[index]
		definition := &definitions[i.Opcode]
		if unknown := i.Options &^ definition.Options; unknown != 0 {
			return fmt.Errorf("opcode %d has the unknown options %#x", i.Opcode, unknown)
		}
		if definition.Traits&registry.TraitStandalone != 0 {
			return p.validateStandalone(i)
		}
	}
	return nil
}

func (p *program) validateStandalone(i *registry.Instruction) error {
	switch {
	case p.isTransaction:
		return fmt.Errorf("opcode %d is inside a transaction", i.Opcode)
	case i.Opcode == registry.OpcodeResolve && p.tokenKey == nil:
		return fmt.Errorf("opcode %d has no token", i.Opcode)
	case p.hasDeltas() && i.Options == registry.OptionAmount: // executeStepRows validates the rows.
		return nil
	case i.Opcode == registry.OpcodeWriteRows && uint64(i.Amount) > uint64(RowModeDeleteEqual):
		return fmt.Errorf("row write has the unknown mode %d", i.Amount)
	}
	_, _, err := decodeRowConditions(i)
	for index := 0; i.Opcode == registry.OpcodeWriteRows && err == nil && index < len(i.Words); index += 2 {
		err = rowformat.Row{StorageKey: i.Words[index], Value: i.Words[index+1]}.Validate()
	}
	return err
}
