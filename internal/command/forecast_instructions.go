package command

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// evaluateInstructions bounds the checks and the other instructions. It leaves the accessed keys with the bounds after a program that passes.
func (f *Forecaster) evaluateInstructions() (mayPass, mayFail, isBounded bool) {
	instructions := f.x.program.instructions
	for index := range instructions {
		i := &instructions[index]
		if !isSeparableInstruction(i) {
			if !isForecastableInstruction(i) {
				return false, false, false
			}
			mayFail = mayFail || i.Opcode != registry.OpcodeSweepKeys // A reply may be too long, or an order of deadlines unknown.
		}
	}
	for index := range instructions {
		if check := &instructions[index]; check.Opcode == registry.OpcodeCheck {
			bounds := f.getInstructionKey(check).current.getBounds()
			mayHold, mayCheckFail := bounds.evaluateConditions(check)
			if mayFail = mayFail || mayCheckFail; !mayHold {
				return false, true, true
			}
		}
	}
	for index := range instructions {
		if !f.applyInstruction(&instructions[index]) {
			return false, false, false
		}
	}
	return true, mayFail, true
}

// isForecastableInstruction reports whether applyInstruction bounds an instruction that is not separable.
func isForecastableInstruction(i *registry.Instruction) bool {
	switch i.Opcode {
	case registry.OpcodeGet, registry.OpcodeGetMany, registry.OpcodeExists, registry.OpcodeSweepKeys, registry.OpcodeClearTombstones:
		return true
	case registry.OpcodeExpire:
		return hasFutureDeadline(i)
	case registry.OpcodeDelete:
		return i.Options == 0
	}
	return false
}

// getInstructionKey needs an instruction with one key.
func (f *Forecaster) getInstructionKey(i *registry.Instruction) *forecastKey {
	if f.x.program.hasTable {
		return f.programKeys[i.KeyIndex]
	}
	return f.programKeys[0]
}

// applyInstruction returns false if the instruction may reply with an error.
func (f *Forecaster) applyInstruction(i *registry.Instruction) (isBounded bool) {
	switch earliest := f.x.now.earliest; i.Opcode {
	case registry.OpcodeIncrement, registry.OpcodeBoundedIncrement:
		bounds := f.getInstructionKey(i).current.prepareChange()
		if !bounds.canAdd(i.Amount) {
			return false
		}
		lowerBound, upperBound := i.GetBounds()
		if lowerBound <= bounds.upper+i.Amount && bounds.lower+i.Amount <= upperBound {
			bounds.addAmount(i.Amount, bounds.lower+i.Amount < lowerBound || upperBound < bounds.upper+i.Amount)
		}
	case registry.OpcodeSet:
		key := f.getInstructionKey(i)
		previous, bounds := key.current, key.current.getBounds()
		if mayHold, mayFail := bounds.evaluateConditions(i); mayHold {
			if key.current.prepareChange().assignValue(i, key.copyBytes(i.Words[1]), earliest); mayFail { // The sets outlast the payload.
				key.current.addRecords(&previous)
			}
		}
	case registry.OpcodeOnExpire:
		bounds, counter := f.getInstructionKey(i).current.prepareChange(), f.programKeys[i.CounterNumber-1].current.prepareChange()
		if bounds.mayBeAbsent || bounds.refundCount >= rowformat.MaxRefunds || !counter.canAdd(i.Amount) {
			return false
		}
		counter.addAmount(0, false)
		bounds.refundCount, counter.isIncarnationKnown = bounds.refundCount+1, counter.isIncarnationKnown && counter.incarnation != 0
	case registry.OpcodeExpire:
		bounds := f.getInstructionKey(i).current.prepareChange()
		bounds.deadline = min(bounds.deadline, earliest+i.Expiry)
	case registry.OpcodePersist:
		f.getInstructionKey(i).current.prepareChange().deadline = noDeadline
	case registry.OpcodeDelete:
		for _, key := range f.programKeys {
			if slices.ContainsFunc(i.Words, func(name []byte) bool { return bytes.Equal(name, key.name) }) {
				key.current.prepareChange().removeValue()
			}
		}
	case registry.OpcodeClearTombstones:
		for _, key := range f.programKeys {
			key.current.prepareChange().minTombstone = 0
		}
	}
	return true
}
