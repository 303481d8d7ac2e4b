package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A piece is one partition's proposal for a transaction across partitions. Its payload is a pieceHeader, followed by
// the payload of the whole transaction, unless TrimPiece has removed that.

const piecePayloadVersion = 13

// The flags of a pieceHeader need cluster version 3.
const (
	pieceFlagUsesVerdicts uint8 = 1 << iota
	pieceFlagHasSubtransaction
	// pieceFlagIsGuard starts a guard instead of a piece.
	pieceFlagIsGuard
)

// pieceHeader identifies a transaction, and one of its participants.
type pieceHeader struct {
	transactionID uint64
	// index is that of the piece's partition among the participants.
	index uint16
	// slots are the transaction's slots in that partition, in ascending order.
	slots []uint16
	// usesVerdicts is equal in all pieces of an attempt, and requires subtransaction.
	usesVerdicts bool
	// subtransaction is nil, or a result of encodeSubtransaction.
	subtransaction []byte
}

func (h *pieceHeader) hasSlot(slot uint16) bool {
	_, isFound := slices.BinarySearch(h.slots, slot)
	return isFound
}

func (h *pieceHeader) isForeignKey(key []byte) bool { return !h.hasSlot(slotmap.GetSlot(key)) }

func serializePieceHeader(c *codec.Coder, h *pieceHeader) {
	flags := codec.VersionAndFlags(c, "piece", piecePayloadVersion,
		codec.SelectFlag(h.usesVerdicts, pieceFlagUsesVerdicts)|codec.SelectFlag(h.subtransaction != nil, pieceFlagHasSubtransaction))
	if h.usesVerdicts = flags&pieceFlagUsesVerdicts != 0; flags&^(pieceFlagUsesVerdicts|pieceFlagHasSubtransaction) != 0 {
		c.Fail("piece has the unknown flags %#x", flags)
	}
	codec.Fixed(c, &h.transactionID)
	codec.Unsigned(c, &h.index)
	if slotCount := codec.Length(c, len(h.slots)); c.IsDecoding() {
		h.slots = slices.Grow(h.slots[:0], slotCount)[:slotCount]
	}
	for index := range h.slots {
		codec.Unsigned(c, &h.slots[index])
	}
	if flags&pieceFlagHasSubtransaction != 0 {
		codec.Bytes(c, &h.subtransaction)
	}
}

// encodePiece returns the payload of a piece of the transaction whose compiled payload is given.
func encodePiece(header pieceHeader, payload []byte) []byte {
	const typicalHeaderBytes = 48
	encoder := codec.NewEncoder(make([]byte, 0, typicalHeaderBytes+len(header.subtransaction)+len(payload)))
	serializePieceHeader(encoder, &header)
	return append(encoder.GetBytes(), payload...)
}

// piece is a payload whose transaction is not decoded yet.
type piece struct {
	pieceHeader
	encodedTimeBounds, transaction []byte
}

func decodePiece(payload []byte) (decoded piece, isPiece bool) {
	decoder := codec.NewDecoder(payload)
	if getPayloadRules(payload).hasTimeBounds {
		decodeTimeBounds(decoder, new(interval))
		decoded.encodedTimeBounds = payload[:decoder.GetOffset()]
	}
	if !codec.HasVersion(decoder.GetBytes(), piecePayloadVersion) || startsGuard(decoder.GetBytes()) {
		return decoded, false
	}
	serializePieceHeader(decoder, &decoded.pieceHeader)
	codec.RawBytes(decoder, &decoded.transaction, len(decoder.GetBytes()))
	return decoded, decoder.Finish() == nil
}

// restrictToPiece leaves a decoded program with only the keys and the token of the piece's own partition. The result
// serves for dry runs and prefetching, and cannot be executed.
func (p *program) restrictToPiece(header *pieceHeader) {
	ownKeys := slices.DeleteFunc(slices.Collect(p.iterateKeys()), header.isForeignKey)
	kept := p.instructions[:0]
	for _, i := range p.instructions {
		if i.CounterNumber = 0; i.Invocation != nil {
			i.Words = slices.DeleteFunc(i.Words, header.isForeignKey)
		}
		hasOwnKey, hasForeignKey := false, false
		for key := range iterateInstructionKeys(&i) {
			isForeign := header.isForeignKey(key)
			hasOwnKey, hasForeignKey = hasOwnKey || !isForeign, hasForeignKey || isForeign
		}
		if hasOwnKey && !hasForeignKey {
			kept = append(kept, i)
		}
	}
	clear(p.instructions[len(kept):])
	p.instructions = append(kept, registry.Instruction{Opcode: registry.OpcodeExists, Words: ownKeys}) //nolint:gocritic // kept is a prefix of p.instructions.
	p.isPiece, p.isTransaction, p.hasTable, p.table.keys, p.watches = true, true, false, p.table.keys[:0], nil
	if p.tokenKey != nil && !header.hasSlot(rowformat.DecodeSlot(p.tokenKey)) {
		p.tokenKey = nil
	}
}
