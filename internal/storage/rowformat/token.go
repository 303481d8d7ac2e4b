package rowformat

import (
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// AgeMargin is added to the age that a client gives RESOLVE. It covers the age's rounding, the time
// until RESOLVE executes, a client library's resends, and the clock differences between sites.
const AgeMargin = 30 * time.Second

// The flags in the first byte of a TokenRecord.
const (
	tokenIsCommitted uint8 = 1 << iota
	tokenIsExpired
	tokenIsFailed
	tokenIsShifted
)

// TokenRecord is the outcome of a token. It is valid until the bound covers it or the sweep removes it.
type TokenRecord struct {
	// CreatedAt is not before the true time at which the write was proposed.
	CreatedAt, Deadline order.Milliseconds
	IsCommitted         bool
	// IsFailed marks a transaction that ran without effect. A record with neither flag is from RESOLVE.
	IsFailed bool
	// IsExpired marks a RowCompactToken that had expired when it was copied. It is covered whatever the bound is.
	IsExpired bool
	// Fingerprint and reply describe the write, if HasReply. A RowCompactToken has the reply packed.
	Fingerprint uint64
	Reply       []byte
	// HasDigest selects the function of fingerprint. Releases 358d835 and 387382e used one that has known collisions.
	HasDigest bool
	// TimeShift is what ShiftTimes has added to CreatedAt since the digest was computed.
	TimeShift order.Milliseconds
}

// HasReply reports whether the token's write has run.
func (r *TokenRecord) HasReply() bool { return r.IsCommitted || r.IsFailed }

// digestTokenVersion replaces rowVersion in a TokenRecord with HasDigest.
const digestTokenVersion = 2

// SerializeTokenRecord serializes the value of a token's row.
func SerializeTokenRecord(c *codec.Coder, r *TokenRecord) {
	if c.IsDecoding() {
		r.HasDigest = !codec.HasVersion(c.GetBytes(), rowVersion)
	}
	version := max(rowVersion, codec.SelectFlag[uint8](r.HasDigest, digestTokenVersion))
	flags := codec.VersionAndFlags(c, "token", version, codec.SelectFlag(r.IsCommitted, tokenIsCommitted)|codec.SelectFlag(r.IsExpired, tokenIsExpired)|
		codec.SelectFlag(r.IsFailed, tokenIsFailed)|codec.SelectFlag(r.TimeShift != 0, tokenIsShifted))
	r.IsCommitted, r.IsExpired, r.IsFailed = flags&tokenIsCommitted != 0, flags&tokenIsExpired != 0, flags&tokenIsFailed != 0
	codec.Signed(c, &r.CreatedAt, 0)
	codec.Signed(c, &r.Deadline, r.CreatedAt)
	if flags&tokenIsShifted != 0 {
		codec.Signed(c, &r.TimeShift, 0)
	}
	if r.HasReply() {
		codec.Fixed(c, &r.Fingerprint)
		codec.Bytes(c, &r.Reply)
	}
}

// SerializeHorizon serializes a slot's horizon: the latest creation time of a token that was removed from it.
func SerializeHorizon(c *codec.Coder, horizon *order.Milliseconds) {
	SerializeHeader(c, "token horizon")
	codec.Signed(c, horizon, 0)
}

// EncodeHorizon returns the value of a horizon's row.
func EncodeHorizon(horizon order.Milliseconds) []byte {
	encoder := codec.NewEncoder(nil)
	SerializeHorizon(encoder, &horizon)
	return encoder.GetBytes()
}
