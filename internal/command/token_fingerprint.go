package command

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// maxPrecomputedBytes bounds a payload that the origin digests, because that delays its flush.
const maxPrecomputedBytes = 8 << 10

// computeTokenFingerprint includes the creation time in a digest, so that no pair of commands collides for every token.
func (p *program) computeTokenFingerprint(r *rowformat.TokenRecord) uint64 {
	if !r.HasDigest {
		return p.computeFingerprint()
	}
	createdAt := r.CreatedAt - r.TimeShift
	if p.tokenFingerprint != 0 && createdAt == p.timeBounds.latest && !p.isSingle(registry.OpcodeWriteRows) {
		return p.tokenFingerprint
	}
	if p.subtransaction.isRestricted {
		return p.dateDigest([sha256.Size]byte(p.subtransaction.digest), createdAt)
	}
	return p.dateDigest(sha256.Sum256(p.getIdentifyingBytes()), createdAt)
}

// dateDigest returns the fingerprint of a token that is created at createdAt. digest is that of the identifying bytes.
func (p *program) dateDigest(digest [sha256.Size]byte, createdAt order.Milliseconds) uint64 {
	input := binary.BigEndian.AppendUint64(append(make([]byte, 0, 2*sha256.Size), digest[:]...), uint64(createdAt))
	digest = sha256.Sum256(append(input, codec.SelectFlag[uint8](p.isTransaction, 1)))
	return binary.BigEndian.Uint64(digest[:])
}

func (p *program) matchesToken(r *rowformat.TokenRecord) bool {
	return r.Fingerprint == p.computeTokenFingerprint(r) || !r.HasDigest && r.Fingerprint == p.computeLegacyFingerprint()
}

// precomputeTokenFingerprint saves each replica the digest of a compiled payload with a token. It returns 0 for any other.
func precomputeTokenFingerprint(payload []byte, createdAt order.Milliseconds) uint64 {
	if !HasTokenFlag(payload) || len(payload) > maxPrecomputedBytes {
		return 0
	}
	var decoded program
	decoded.detectKeyTable(payload)
	decoded.serializeHeader(codec.NewDecoder(payload))
	return decoded.dateDigest(sha256.Sum256(decoded.instructionBytes), createdAt)
}

// HasTokenFlag reports whether a compiled payload has a token. It is false for a piece, and for a payload with time bounds.
func HasTokenFlag(payload []byte) bool {
	return (hasKeyTable(payload) || codec.HasVersion(payload, payloadVersion)) && payload[0]&payloadHasToken != 0
}

// serializeTokenFingerprint serializes 0 in no bytes.
func serializeTokenFingerprint(c *codec.Coder, fingerprint *uint64) {
	if *fingerprint != 0 || c.IsDecoding() && codec.HasVersion(c.GetBytes(), fingerprintPayloadVersion) {
		if flags := codec.VersionAndFlags(c, "token fingerprint", fingerprintPayloadVersion, 0); flags != 0 {
			c.Fail("token fingerprint has the unknown flags %#x", flags)
		}
		codec.Fixed(c, fingerprint)
	}
}
