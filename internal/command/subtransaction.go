package command

import (
	"crypto/sha256"
	"slices"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The router compiles each participant's instructions of a separable transaction into a program of their own (rule V1).
// A piece has that program before the whole one, which only an attempt that exchanges rows needs.

// subtransaction precedes one participant's program, or a guard's, and relates that to the whole transaction.
type subtransaction struct {
	isAssembler bool
	// instructionCount and hasCheck describe the whole transaction.
	instructionCount uint32
	hasCheck         bool
	// instructionIndexes has the index in the whole transaction of each of program.instructions.
	instructionIndexes []uint32
	// digest is the SHA-256 of the whole transaction's identifying bytes, or is empty if this participant has no token.
	digest []byte

	// These are set by a decoder.
	isRestricted      bool
	participantIndex  int
	encodedTimeBounds []byte
}

func serializeSubtransaction(c *codec.Coder, s *subtransaction) {
	codec.Flags(c, &s.isAssembler, &s.hasCheck)
	codec.Unsigned(c, &s.instructionCount)
	if count := codec.Length(c, len(s.instructionIndexes)); c.IsDecoding() {
		s.instructionIndexes = slices.Grow(s.instructionIndexes[:0], count)[:count]
	}
	for index := range s.instructionIndexes {
		codec.Unsigned(c, &s.instructionIndexes[index])
	}
	codec.Bytes(c, &s.digest)
}

// addSubtransactions gives each of headers its participant's part of a compiled payload, unless that is not separable.
func addSubtransactions(headers []pieceHeader, payload []byte) {
	if len(payload) > maxSeparableBytes {
		return
	}
	x, err := acquireExecutor(nil, order.Interval{}, payload)
	defer x.returnToPool()
	if err != nil || !x.program.isSeparable() {
		return
	}
	for index := range headers {
		if headers[index].subtransaction = x.program.encodeSubtransaction(&headers[index]); headers[index].subtransaction == nil {
			return
		}
	}
	for index := range headers {
		headers[index].usesVerdicts = true
	}
}

// encodeSubtransaction returns encodePart for the participant of header. The first participant has the instructions without a key.
func (p *program) encodeSubtransaction(header *pieceHeader) []byte {
	isAssembler := header.index == 0
	if p.tokenKey != nil {
		isAssembler = header.hasSlot(rowformat.DecodeSlot(p.tokenKey))
	}
	return p.encodePart(nil, isAssembler, len(header.slots) > 1, func(_ int, i *registry.Instruction) bool {
		if i.Opcode == registry.OpcodeLiteral {
			return header.index == 0
		}
		return header.hasSlot(rowformat.DecodeSlot(p.table.getStorageKey(int(i.KeyIndex))))
	})
}

// encodePart returns prefix, a subtransaction, and a program with the selected instructions of a decoded one and their keys.
// An assembler's has the token. The result is nil if it would name a counter by a word and not by its index.
func (p *program) encodePart(prefix []byte, isAssembler, hasSeveralSlots bool, isSelected func(index int, i *registry.Instruction) bool) []byte {
	x := executorPool.Get().(*executor)
	x.program = &x.decoded
	defer x.returnToPool()
	part, s := x.program, &x.program.subtransaction
	part.startTransaction()
	part.table.hasSeveralSlots, s.isAssembler, s.instructionCount = hasSeveralSlots, isAssembler, uint32(len(p.instructions))
	if isAssembler && p.tokenKey != nil {
		digest := sha256.Sum256(p.getIdentifyingBytes())
		part.tokenKey, part.tokenScopeKey, part.retention, s.digest = p.tokenKey, p.tokenScopeKey, p.retention, digest[:]
	}
	var copied registry.Instruction // addInstruction renumbers its keys.
	for index := range p.instructions {
		i := &p.instructions[index]
		if s.hasCheck = s.hasCheck || i.Opcode == registry.OpcodeCheck; isSelected(index, i) {
			copied, s.instructionIndexes = *i, append(s.instructionIndexes, uint32(index))
			part.addInstruction(&copied)
		}
	}
	if len(part.added.counters) > 0 {
		return nil
	}
	encoder := codec.NewEncoder(x.encoded[:0])
	serializeSubtransaction(encoder, s)
	part.serializeKeys(encoder)
	codec.Length(encoder, part.added.count)
	x.encoded = encoder.GetBytes()
	return slices.Concat(prefix, x.encoded, part.added.encoded)
}

// decodePart fills p from a result of encodePart, without its prefix.
func (p *program) decodePart(encoded []byte, needsInstructions bool) error {
	s, decoder := &p.subtransaction, codec.NewDecoder(encoded)
	s.isRestricted = true
	serializeSubtransaction(decoder, s)
	p.decodeProgram(decoder, needsInstructions)
	switch {
	case !p.isSeparable():
		decoder.Fail("part of a transaction is not separable")
	case needsInstructions && len(s.instructionIndexes) != len(p.instructions):
		decoder.Fail("part of a transaction has %d indexes for %d instructions", len(s.instructionIndexes), len(p.instructions))
	case p.tokenKey != nil && len(s.digest) != sha256.Size:
		decoder.Fail("part of a transaction has a token, and a digest of %d bytes", len(s.digest))
	}
	return decoder.Finish()
}

// getWholeIndex returns the index in the client's transaction of the program's instruction at index.
func (p *program) getWholeIndex(index int) int {
	if p.subtransaction.isRestricted {
		return int(p.subtransaction.instructionIndexes[index])
	}
	return index
}

// needsWholeProgram reports whether the result of encodePart cannot be compared with a stored token.
func needsWholeProgram(stored *rowformat.TokenRecord) bool {
	return stored.IsScoped() || stored.IsPartialAbort() || stored.HasReply() && !stored.HasDigest
}

// RequireRows makes a piece with time bounds exchange rows instead of verdicts. It must not be a result of TrimPiece.
func RequireRows(timeBounded []byte) {
	if decoded, isPiece := decodePiece(timeBounded); isPiece {
		timeBounded[len(decoded.encodedTimeBounds)] &^= pieceFlagUsesVerdicts
	}
}

// TrimPiece returns the prefix of a piece with time bounds that its replicas need. With verdicts that omits the whole transaction.
func TrimPiece(timeBounded []byte) []byte {
	if decoded, isPiece := decodePiece(timeBounded); isPiece && decoded.usesVerdicts {
		return timeBounded[:len(timeBounded)-len(decoded.transaction)]
	}
	return timeBounded
}

// UsesVerdicts reports whether a payload with time bounds is a piece that exchanges verdicts.
func UsesVerdicts(timeBounded []byte) bool {
	decoder := codec.NewDecoder(timeBounded)
	decodeTimeBounds(decoder, new(interval))
	return IsSeparablePiece(decoder.GetBytes())
}

// IsSeparablePiece is UsesVerdicts for a payload without time bounds.
func IsSeparablePiece(payload []byte) bool {
	return codec.HasVersion(payload, piecePayloadVersion) && payload[0]&pieceFlagUsesVerdicts != 0
}

// FindTokenKey returns the key that orders the token of a piece that exchanges verdicts, if that is its assembler.
func FindTokenKey(payload []byte) (key order.KeyHash, hasToken bool) {
	decoded, _ := decodePiece(payload)
	var own program
	decoder := codec.NewDecoder(decoded.subtransaction)
	serializeSubtransaction(decoder, &own.subtransaction)
	own.detectKeyTable(decoder.GetBytes())
	own.serializeHeader(decoder)
	return order.HashKey(own.tokenKey), own.tokenKey != nil
}
