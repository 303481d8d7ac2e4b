package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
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

// subtransaction describes the part of a separable transaction to which a program is restricted.
type subtransaction struct {
	isRestricted, isAssembler bool
	participantIndex          int
	encodedTimeBounds         []byte
	// instructionCount and hasCheck describe the whole transaction.
	instructionCount int
	hasCheck         bool
	// instructionIndexes has the index in the whole transaction of each of program.instructions.
	instructionIndexes []int
}

// isSeparablePayload reports whether the participants of a compiled payload can exchange verdicts.
func isSeparablePayload(payload []byte) bool {
	if len(payload) > maxSeparableBytes {
		return false
	}
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	return err == nil && x.program.isSeparable()
}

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

// restrictToSubtransaction leaves a decoded, separable program with the keys, instructions and token of one participant.
// The first participant has the instructions without a key. The token's fingerprint still covers the whole transaction.
func (p *program) restrictToSubtransaction(header *pieceHeader, encodedTimeBounds []byte) {
	s := &p.subtransaction
	s.isRestricted, s.participantIndex, s.encodedTimeBounds, s.instructionCount = true, int(header.index), encodedTimeBounds, len(p.instructions)
	if s.isAssembler = header.index == 0; p.tokenKey != nil {
		if s.isAssembler = header.hasSlot(rowformat.DecodeSlot(p.tokenKey)); !s.isAssembler {
			p.tokenKey = nil
		}
	}
	var ownKeyNumbers [maxSeparableKeys + 1]uint16 // 1 plus the new index, by 1 plus the old one; 0 for a foreign key
	ownKeys := p.table.keys[:0]
	for index, key := range p.table.keys {
		if header.hasSlot(rowformat.DecodeSlot(p.table.getStorageKey(index))) {
			ownKeys = append(ownKeys, key)
			ownKeyNumbers[index+1] = uint16(len(ownKeys))
		}
	}
	for index := range p.instructions {
		i := &p.instructions[index]
		s.hasCheck = s.hasCheck || i.Opcode == registry.OpcodeCheck
		if i.Opcode == registry.OpcodeLiteral {
			if header.index != 0 {
				continue
			}
		} else if keyNumber := ownKeyNumbers[i.KeyIndex+1]; keyNumber != 0 {
			i.KeyIndex, i.CounterNumber = uint32(keyNumber-1), uint32(ownKeyNumbers[i.CounterNumber])
		} else {
			continue
		}
		p.instructions[len(s.instructionIndexes)], s.instructionIndexes = *i, append(s.instructionIndexes, index)
	}
	p.isPiece, p.table.keys, p.instructions = true, ownKeys, slices.Delete(p.instructions, len(s.instructionIndexes), len(p.instructions))
}

// RequireRows makes a piece with time bounds exchange rows instead of verdicts.
func RequireRows(timeBounded []byte) {
	if decoded, isPiece := decodePiece(timeBounded); isPiece {
		timeBounded[len(decoded.encodedTimeBounds)] &^= pieceFlagUsesVerdicts
	}
}

// UsesVerdicts reports whether a payload with time bounds is a piece that exchanges verdicts.
func UsesVerdicts(timeBounded []byte) bool {
	decoder := codec.NewDecoder(timeBounded)
	decodeTimeBounds(decoder, new(interval))
	header := decoder.GetBytes()
	return codec.HasVersion(header, piecePayloadVersion) && header[0]&pieceFlagUsesVerdicts != 0
}

// FindTokenKey returns the key that orders the token of a piece's transaction, whichever participant has it.
func FindTokenKey(payload []byte) (key order.KeyHash, hasToken bool) {
	decoded, _ := decodePiece(payload)
	var whole program
	whole.detectKeyTable(decoded.transaction)
	whole.serializeHeader(codec.NewDecoder(decoded.transaction))
	return order.HashKey(whole.tokenKey), whole.tokenKey != nil
}
