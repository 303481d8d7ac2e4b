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

// subtransaction precedes one participant's program, and relates that to the whole transaction.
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

// encodeSubtransaction returns the keys, instructions and token of a decoded, separable program that belong to the participant of header.
// The first participant has the instructions without a key. The result is nil if it would name a counter by a word and not by its index.
func (p *program) encodeSubtransaction(header *pieceHeader) []byte {
	x := executorPool.Get().(*executor)
	x.program = &x.decoded
	defer x.returnToPool()
	own, s := x.program, &x.program.subtransaction
	own.startTransaction()
	own.table.hasSeveralSlots, s.instructionCount = len(header.slots) > 1, uint32(len(p.instructions))
	if s.isAssembler = header.index == 0; p.tokenKey != nil {
		if s.isAssembler = header.hasSlot(rowformat.DecodeSlot(p.tokenKey)); s.isAssembler {
			digest := sha256.Sum256(p.getIdentifyingBytes())
			own.tokenKey, own.tokenScopeKey, own.retention, s.digest = p.tokenKey, p.tokenScopeKey, p.retention, digest[:]
		}
	}
	var copied registry.Instruction // addInstruction renumbers its keys.
	for index := range p.instructions {
		i, isOwn := &p.instructions[index], header.index == 0
		if s.hasCheck = s.hasCheck || i.Opcode == registry.OpcodeCheck; i.Opcode != registry.OpcodeLiteral {
			isOwn = header.hasSlot(rowformat.DecodeSlot(p.table.getStorageKey(int(i.KeyIndex))))
		}
		if isOwn {
			copied, s.instructionIndexes = *i, append(s.instructionIndexes, uint32(index))
			own.addInstruction(&copied)
		}
	}
	if len(own.added.counters) > 0 {
		return nil
	}
	encoder := codec.NewEncoder(x.encoded[:0])
	serializeSubtransaction(encoder, s)
	own.serializeKeys(encoder)
	codec.Length(encoder, own.added.count)
	x.encoded = encoder.GetBytes()
	return slices.Concat(x.encoded, own.added.encoded)
}

// decodeSubtransaction fills p from its header, which uses verdicts.
func (p *program) decodeSubtransaction(encodedTimeBounds []byte, needsInstructions bool) error {
	s, decoder := &p.subtransaction, codec.NewDecoder(p.header.subtransaction)
	p.isPiece, s.isRestricted, s.participantIndex, s.encodedTimeBounds = true, true, int(p.header.index), encodedTimeBounds
	serializeSubtransaction(decoder, s)
	p.decodeProgram(decoder, needsInstructions)
	switch {
	case !p.isSeparable():
		decoder.Fail("piece exchanges verdicts, but its transaction is not separable")
	case needsInstructions && len(s.instructionIndexes) != len(p.instructions):
		decoder.Fail("piece has %d indexes for %d instructions", len(s.instructionIndexes), len(p.instructions))
	case p.tokenKey != nil && len(s.digest) != sha256.Size:
		decoder.Fail("piece has a token, and a digest of %d bytes", len(s.digest))
	}
	return decoder.Finish()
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
