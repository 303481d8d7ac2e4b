package command

import (
	"iter"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// hasTrait reports whether the instruction's opcode or command has any of traits.
func hasTrait(i *registry.Instruction, traits registry.Trait) bool {
	return definitions[i.Opcode].Traits&traits != 0 || i.Invocation != nil && i.Invocation.Spec.Traits&traits != 0
}

// needsString reports whether an instruction with one key fails if that holds a collection.
func needsString(i *registry.Instruction) bool {
	return hasTrait(i, registry.TraitStringKeys) || i.HasOption(registry.OptionReturnOld|registry.OptionIfEqual|registry.OptionIfNotEqual)
}

// iterateInstructionKeys yields the keys that the instruction accesses, duplicates included.
func iterateInstructionKeys(i *registry.Instruction) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		definition := &definitions[i.Opcode]
		hasKeys := definition.Traits&registry.TraitKeys != 0
		for index := 0; hasKeys && index < len(i.Words); index += definition.WordCount {
			if !yield(i.Words[index]) {
				return
			}
		}
		for index := 0; i.Opcode == registry.OpcodeWriteRows && index < len(i.Words); index += 2 {
			if storageKey := i.Words[index]; storageKey[0] == rowformat.RowRecord && !yield(storageKey[rowformat.RecordPrefixBytes:]) {
				return
			}
		}
	}
}

// serializeInstruction serializes the opcode with a bit that says whether options follow, the options, the
// words, and the fields that the options name. A decoder needs a zeroed instruction.
func (p *program) serializeInstruction(c *codec.Coder, i *registry.Instruction) {
	header := uint8(i.Opcode)<<1 | codec.SelectFlag[uint8](i.Options != 0, 1)
	codec.Unsigned(c, &header)
	if decodeOpcode(header) >= registry.OpcodeCount {
		c.Fail("unknown opcode %d", header>>1)
		header = 0
	}
	i.Opcode = decodeOpcode(header)
	if header&1 != 0 {
		codec.Unsigned(c, &i.Options)
	}
	if i.Opcode == registry.OpcodeInvoke {
		p.serializeInvocation(c, i)
		return
	}
	definition := &definitions[i.Opcode]
	hasKeys := definition.Traits&registry.TraitKeys != 0
	wordCount := definition.WordCount
	if definition.Traits&registry.TraitVariadic != 0 {
		wordCount *= codec.Length(c, len(i.Words)/wordCount)
	}
	if c.IsDecoding() {
		i.Words = p.allocateWords(wordCount)
	}
	for index, nextKeyIndex := 0, 0; index < wordCount; index++ {
		if p.hasTable && hasKeys && index == nextKeyIndex {
			i.KeyIndex, nextKeyIndex = p.table.serializeKey(c, &i.Words[index]), index+definition.WordCount
		} else {
			i.CounterNumber = p.serializeWord(c, &i.Words[index], i.Opcode == registry.OpcodeOnExpire)
		}
	}
	for index := 0; i.Opcode == registry.OpcodeWriteRows && index < len(i.Words); index += 2 {
		if err := rowformat.ValidateStorageKey(i.Words[index]); err != nil {
			c.Fail("%v", err)
		}
	}
	if i.Options == 0 {
		return
	}
	if i.HasOption(registry.OptionIfEqual | registry.OptionIfNotEqual | registry.OptionPattern) {
		p.serializeWord(c, &i.Operand, false)
	}
	if i.HasOption(registry.OptionAmount) {
		codec.Signed(c, &i.Amount, 0)
	}
	if i.HasOption(registry.OptionLowerBound) {
		codec.Signed(c, &i.LowerBound, 0)
	}
	if i.HasOption(registry.OptionUpperBound) {
		codec.Signed(c, &i.UpperBound, 0)
	}
	if i.HasOption(registry.OptionExpiry) {
		codec.Signed(c, &i.Expiry, 0)
	}
	if i.HasOption(registry.OptionType) {
		codec.Unsigned(c, &i.Type)
	}
}

func (p *program) serializeWord(c *codec.Coder, word *[]byte, mayBeKey bool) (keyNumber uint32) {
	if p.hasTable {
		return p.table.serializeWord(c, word, mayBeKey)
	}
	codec.Bytes(c, word)
	return 0
}

// allocateWords returns wordCount nil words, which are valid until clearProgram.
func (p *program) allocateWords(wordCount int) [][]byte {
	if wordCount > cap(p.words)-len(p.words) {
		p.words = make([][]byte, 0, max(wordCount, 2*cap(p.words), len(p.instructions)))
	}
	end := len(p.words) + wordCount
	p.words = p.words[:end]
	return p.words[end-wordCount : end : end]
}

// decodeOpcode takes the first byte of an instruction.
func decodeOpcode(header uint8) registry.Opcode { return registry.Opcode(header >> 1) }
