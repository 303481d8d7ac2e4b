package btree

import (
	"encoding/binary"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// EncodeBytes returns the generation as storage keys contain it.
func (g Generation) EncodeBytes() (encoded [16]byte) {
	binary.BigEndian.PutUint64(encoded[:], g.OwnerHash)
	binary.BigEndian.PutUint64(encoded[8:], g.Nonce)
	return encoded
}

// Summary is what a descriptor states about its pages.
type Summary struct {
	// Generation is zero if PageCount is.
	Generation Generation
	PageCount  uint64
	// LastNumber is the highest page number that was allocated.
	LastNumber uint64
	// kindMask has a bit for each Kind with entries.
	kindMask uint8
}

// HasGarbage is Forest.HasGarbage.
func (s Summary) HasGarbage() bool { return s.kindMask&(1<<kindGarbage) != 0 }

// serializeSummary serializes the start of a descriptor: formatVersion<<4 plus kindMask, and the page count; unless
// that is 0, the generation and the last page number.
func serializeSummary(c *codec.Coder, s *Summary) {
	s.kindMask = codec.VersionAndFlags(c, "collection", formatVersion, s.kindMask)
	if codec.Unsigned(c, &s.PageCount); s.PageCount > 0 {
		codec.Fixed(c, &s.Generation.OwnerHash)
		codec.Fixed(c, &s.Generation.Nonce)
		codec.Unsigned(c, &s.LastNumber)
	}
}

// DecodeSummary decodes only the start of descriptor. Forest.Open reports whether that is malformed.
func DecodeSummary(descriptor []byte) (summary Summary) {
	serializeSummary(codec.NewDecoder(descriptor), &summary)
	return summary
}

// MaskNonce returns a copy of descriptor in which the nonce of the generation, if any, is XORed with mask.
func MaskNonce(descriptor []byte, mask uint64) []byte {
	var summary Summary
	decoder, encoder := codec.NewDecoder(descriptor), codec.NewEncoder(nil)
	serializeSummary(decoder, &summary)
	summary.Generation.Nonce ^= mask
	serializeSummary(encoder, &summary)
	return append(encoder.GetBytes(), decoder.GetBytes()...)
}
