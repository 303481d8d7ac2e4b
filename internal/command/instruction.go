package command

import (
	"iter"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// opcode selects what an instruction does. The numbers are part of the wire and log formats.
type opcode uint8

const (
	opcodeLiteral opcode = iota // words: the reply
	opcodeGet
	opcodeGetMany
	opcodeStaleGet
	opcodeLength
	opcodeExists
	opcodeType
	opcodeGetDeadline
	opcodeScan      // amount: cursor; lowerBound: the cursor at which to stop; upperBound: count; operand: pattern
	opcodeCountKeys // operand: the slots to count, if not all
	opcodeSet       // words: key, value
	opcodeSetMany   // words: key, value, key, value...
	opcodeGetDelete
	opcodeGetExpire
	opcodeAppend // words: key, suffix
	opcodeIncrement
	opcodeBoundedIncrement
	opcodeDelete
	opcodeExpire
	opcodePersist
	opcodeLiteralByPresence // words: key, the reply if it exists, the reply if it does not
	opcodeOnExpire          // words: key, counter
	opcodeCheck
	opcodeWatch
	opcodeResolve         // amount: age in seconds; the token is the program's
	opcodeSweepKeys       // amount: the number of words at the end that are only counters
	opcodeSweepTokens     // words: storage keys of tokens
	opcodeWriteRows       // words: storage key, value, storage key, value...; amount: the RowMode
	opcodeSettle          // amount, lowerBound: the start of a provisional deadline; upperBound: its latest time, or with optionIfEarlier its least age
	opcodeRaiseTokenBound // amount: the horizon
	opcodeClearTombstones // amount: the latest tombstone to clear
	opcodeCount
)

// shape describes the words of an opcode.
type shape struct {
	// wordCount is exact, or a multiplier if isVariadic.
	wordCount  int
	isVariadic bool
	// hasKeys means that the first of every wordCount words is a key that the instruction accesses.
	hasKeys    bool
	isReadOnly bool
}

var shapes = [opcodeCount]shape{
	opcodeLiteral:           {wordCount: 1, isReadOnly: true},
	opcodeGet:               {wordCount: 1, hasKeys: true, isReadOnly: true},
	opcodeGetMany:           {wordCount: 1, hasKeys: true, isReadOnly: true, isVariadic: true},
	opcodeStaleGet:          {wordCount: 1, hasKeys: true, isReadOnly: true, isVariadic: true},
	opcodeLength:            {wordCount: 1, hasKeys: true, isReadOnly: true},
	opcodeExists:            {wordCount: 1, hasKeys: true, isReadOnly: true, isVariadic: true},
	opcodeType:              {wordCount: 1, hasKeys: true, isReadOnly: true},
	opcodeGetDeadline:       {wordCount: 1, hasKeys: true, isReadOnly: true},
	opcodeScan:              {isReadOnly: true},
	opcodeCountKeys:         {isReadOnly: true},
	opcodeSet:               {wordCount: 2, hasKeys: true},
	opcodeSetMany:           {wordCount: 2, hasKeys: true, isVariadic: true},
	opcodeGetDelete:         {wordCount: 1, hasKeys: true},
	opcodeGetExpire:         {wordCount: 1, hasKeys: true},
	opcodeAppend:            {wordCount: 2, hasKeys: true},
	opcodeIncrement:         {wordCount: 1, hasKeys: true},
	opcodeBoundedIncrement:  {wordCount: 1, hasKeys: true},
	opcodeDelete:            {wordCount: 1, hasKeys: true, isVariadic: true},
	opcodeExpire:            {wordCount: 1, hasKeys: true},
	opcodePersist:           {wordCount: 1, hasKeys: true},
	opcodeLiteralByPresence: {wordCount: 3, hasKeys: true},
	opcodeOnExpire:          {wordCount: 2, hasKeys: true},
	opcodeCheck:             {wordCount: 1, hasKeys: true},
	opcodeWatch:             {wordCount: 1, hasKeys: true},
	opcodeResolve:           {},
	opcodeRaiseTokenBound:   {},
	opcodeSettle:            {wordCount: 1, hasKeys: true},
	opcodeSweepKeys:         {wordCount: 1, hasKeys: true, isVariadic: true},
	opcodeClearTombstones:   {wordCount: 1, hasKeys: true, isVariadic: true},
	opcodeSweepTokens:       {wordCount: 1, isVariadic: true},
	opcodeWriteRows:         {wordCount: 2, isVariadic: true},
}

// option is a set of flags of an instruction. The seven most frequent fit in one varint byte.
type option uint32

const (
	optionAmount     option = 1 << iota // amount is present
	optionLowerBound                    // lowerBound is present
	optionUpperBound                    // upperBound is present
	optionExpiry                        // expiry is present
	optionIfAbsent
	optionIfEqual // compares the value with operand
	optionIntegerReply
	optionIfPresent
	optionIfNotEqual // compares the value with operand
	optionReturnOld
	optionAbsolute // times count from the Unix epoch instead of from now
	optionKeepDeadline
	optionPersist
	optionSaturate
	optionIfNoDeadline
	optionIfDeadline
	optionIfLater
	optionIfEarlier
	optionSeconds
	optionPattern   // operand is a glob pattern, or a slot table
	optionOtherType // SCAN's TYPE names a type that no key has
)

// instruction is a validated command in canonical form.
type instruction struct {
	opcode  opcode
	options option
	// keyIndex is that of the last key in the program's keyTable, if it has one.
	keyIndex uint32
	// counterNumber is 1 plus the index in that table by which an ONEXPIRE names its counter, or else 0.
	counterNumber uint32
	words         [][]byte
	operand       []byte

	amount, lowerBound, upperBound int64
	expiry                         order.Milliseconds
}

// hasOption reports whether any of options is set.
func (i *instruction) hasOption(options option) bool { return i.options&options != 0 }

// getDeadline returns the cluster time that the expiry option names.
func (i *instruction) getDeadline(now, unixOffset order.Milliseconds) order.Milliseconds {
	if i.hasOption(optionAbsolute) {
		return i.expiry.ShiftBy(-unixOffset)
	}
	return now + i.expiry
}

// iterateKeys yields the keys that the instruction accesses, duplicates included.
func (i *instruction) iterateKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		shape := &shapes[i.opcode]
		for index := 0; shape.hasKeys && index < len(i.words); index += shape.wordCount {
			if !yield(i.words[index]) {
				return
			}
		}
		for index := 0; i.opcode == opcodeWriteRows && index < len(i.words); index += 2 {
			if storageKey := i.words[index]; storageKey[0] == rowformat.RowRecord && !yield(storageKey[rowformat.RecordPrefixBytes:]) {
				return
			}
		}
	}
}

// serializeInstruction serializes the opcode with a bit that says whether options follow, the options, the
// words, and the fields that the options name. A decoder needs a zeroed instruction.
func (p *program) serializeInstruction(c *codec.Coder, i *instruction) {
	header := uint8(i.opcode)<<1 | codec.SelectFlag[uint8](i.options != 0, 1)
	codec.Unsigned(c, &header)
	if opcode(header>>1) >= opcodeCount {
		c.Fail("unknown opcode %d", header>>1)
		header = 0
	}
	i.opcode = opcode(header >> 1)
	if header&1 != 0 {
		codec.Unsigned(c, &i.options)
	}
	shape := &shapes[i.opcode]
	wordCount := shape.wordCount
	if shape.isVariadic {
		wordCount *= codec.Length(c, len(i.words)/wordCount)
	}
	if c.IsDecoding() {
		i.words = p.allocateWords(wordCount)
	}
	for index, nextKeyIndex := 0, 0; index < wordCount; index++ {
		if p.hasTable && shape.hasKeys && index == nextKeyIndex {
			i.keyIndex, nextKeyIndex = p.table.serializeKey(c, &i.words[index]), index+shape.wordCount
		} else {
			i.counterNumber = p.serializeWord(c, &i.words[index], i.opcode == opcodeOnExpire)
		}
	}
	for index := 0; i.opcode == opcodeWriteRows && index < len(i.words); index += 2 {
		if err := rowformat.ValidateStorageKey(i.words[index]); err != nil {
			c.Fail("%v", err)
		}
	}
	if i.hasOption(optionIfEqual | optionIfNotEqual | optionPattern) {
		p.serializeWord(c, &i.operand, false)
	}
	if i.hasOption(optionAmount) {
		codec.Signed(c, &i.amount, 0)
	}
	if i.hasOption(optionLowerBound) {
		codec.Signed(c, &i.lowerBound, 0)
	}
	if i.hasOption(optionUpperBound) {
		codec.Signed(c, &i.upperBound, 0)
	}
	if i.hasOption(optionExpiry) {
		codec.Signed(c, &i.expiry, 0)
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
