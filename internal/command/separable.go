package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Each instruction of a separable transaction accesses one slot, and has a short reply that does not depend on the time.
// So each participant runs only its own instructions (rule V1). The conditions are part of the log's format.

const (
	// With these limits, no separable transaction reaches those on replies, copied bytes or refunds.
	maxSeparableBytes = 64 << 10
	maxSeparableKeys  = 256
	// maxSeparableExpiry keeps a deadline far from an overflow.
	maxSeparableExpiry order.Milliseconds = 1 << 50
)

// isSeparable excludes a user with key patterns, since the scope of its token depends on all keys.
func (p *program) isSeparable() bool {
	for index := range p.instructions {
		if !isSeparableInstruction(&p.instructions[index]) {
			return false
		}
	}
	return p.hasOnlyTableKeys() && len(p.table.keys) <= maxSeparableKeys && !p.permissions.isRestricted() && p.step == nil
}

func isSeparableInstruction(i *registry.Instruction) bool {
	switch i.Opcode {
	case registry.OpcodeCheck, registry.OpcodeIncrement, registry.OpcodePersist:
		return true
	case registry.OpcodeLiteral:
		return len(i.Words[0]) > 0 && i.Words[0][0] != '-'
	case registry.OpcodeBoundedIncrement:
		return !i.HasOption(^(registry.OptionAmount | registry.OptionLowerBound | registry.OptionUpperBound))
	case registry.OpcodeSet:
		return !i.HasOption(^(registry.ConditionOptions | registry.OptionExpiry)) && (!i.HasOption(registry.OptionExpiry) || hasFutureDeadline(i))
	case registry.OpcodeExpire:
		return i.Options == registry.OptionExpiry && hasFutureDeadline(i)
	case registry.OpcodeOnExpire:
		return !hasUnlistedCounter(i)
	case registry.OpcodeDelete:
		return len(i.Words) == 1 && i.Options == 0
	}
	return false
}

// hasFutureDeadline reports whether i sets a deadline that is after every interval at which it runs.
func hasFutureDeadline(i *registry.Instruction) bool {
	return i.HasOption(registry.OptionExpiry) && !i.HasOption(registry.OptionAbsolute) && 0 < i.Expiry && i.Expiry < maxSeparableExpiry
}
