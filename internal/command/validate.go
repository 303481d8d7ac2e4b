package command

import (
	"bytes"
	"fmt"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// expiryOptions are those that parseExpiry sets.
const expiryOptions = optionExpiry | optionAbsolute

// knownOptions has the options that each opcode implements.
var knownOptions = [opcodeCount]option{
	opcodeGetDeadline:      optionSeconds | optionAbsolute,
	opcodeScan:             optionAmount | optionLowerBound | optionUpperBound | optionPattern | optionOtherType,
	opcodeCountKeys:        optionPattern,
	opcodeSet:              conditionOptions | expiryOptions | optionKeepDeadline | optionReturnOld,
	opcodeSetMany:          optionIfAbsent | optionIfPresent | expiryOptions | optionKeepDeadline | optionIntegerReply,
	opcodeGetExpire:        expiryOptions | optionPersist,
	opcodeIncrement:        optionAmount,
	opcodeBoundedIncrement: optionAmount | optionLowerBound | optionUpperBound | optionSaturate | expiryOptions | optionPersist | optionIfNoDeadline,
	opcodeDelete:           optionIfEqual | optionIfNotEqual,
	opcodeExpire:           expiryOptions | optionIfNoDeadline | optionIfDeadline | optionIfLater | optionIfEarlier,
	opcodeOnExpire:         optionAmount,
	opcodeCheck:            conditionOptions | optionLowerBound | optionUpperBound,
	opcodeResolve:          optionAmount,
	opcodeSweepKeys:        optionAmount,
	opcodeWriteRows:        optionAmount | optionPattern,
	opcodeSettle:           optionAmount | optionLowerBound | optionUpperBound | optionIfEarlier,
	opcodeRaiseTokenBound:  optionAmount,
	opcodeClearTombstones:  optionAmount | optionIfLater,
}

// CheckPayload returns an error unless this binary implements all of payload. It does not decode the next payload of lookahead again.
func CheckPayload(lookahead *Lookahead, payload []byte) error {
	if index := lookahead.nextIndex; index < len(lookahead.programs) && bytes.Equal(lookahead.programs[index].payload, payload) {
		return lookahead.programs[index].validateProgram(payload)
	}
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	if err != nil {
		return err
	}
	return x.program.validateProgram(payload)
}

// validateProgram returns an error for a flag, an option, an enumerated value or a combination that this binary does not implement.
func (p *program) validateProgram(payload []byte) error {
	if flags := payload[0] & 0xf &^ knownTimeBoundsFlags; p.isTimeBounded && flags != 0 {
		return fmt.Errorf("time bounds have the unknown flags %#x", flags)
	}
	if p.step != nil && (p.step.Result > SlotPurged || !p.isSingle(opcodeWriteRows)) {
		return fmt.Errorf("slot migration step has the unknown result %d, or is not a row write", p.step.Result)
	}
	for index := range p.instructions {
		if err := p.validateInstruction(&p.instructions[index]); err != nil {
			return err
		}
	}
	return nil
}

func (p *program) validateInstruction(i *instruction) error {
	if unknown := i.options &^ knownOptions[i.opcode]; unknown != 0 {
		return fmt.Errorf("opcode %d has the unknown options %#x", i.opcode, unknown)
	}
	switch i.opcode {
	case opcodeResolve, opcodeSweepTokens, opcodeRaiseTokenBound, opcodeWriteRows, opcodeClearTombstones:
	default:
		return nil
	}
	switch {
	case p.isTransaction:
		return fmt.Errorf("opcode %d is inside a transaction", i.opcode)
	case i.opcode == opcodeResolve && p.tokenKey == nil:
		return fmt.Errorf("opcode %d has no token", i.opcode)
	case i.opcode == opcodeWriteRows && uint64(i.amount) > uint64(RowModeDeleteEqual):
		return fmt.Errorf("row write has the unknown mode %d", i.amount)
	}
	_, _, err := i.decodeRowConditions()
	for index := 0; i.opcode == opcodeWriteRows && err == nil && index < len(i.words); index += 2 {
		err = rowformat.Row{StorageKey: i.words[index], Value: i.words[index+1]}.Validate()
	}
	return err
}
