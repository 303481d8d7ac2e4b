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
	// Owner is zero unless the user of the write or the RESOLVE has key patterns.
	Owner TokenOwner
	// AbortedPatterns are that user's patterns in ascending order, if IsPartialAbort.
	AbortedPatterns [][]byte
	// From cluster version 2 on, OwnerPatterns replace those, in every record with an Owner. They are its scope.
	OwnerPatterns [][]byte
	// EarlierRecords are the encoded records of this token whose scopes exclude this one's command. Their dates are never shifted.
	EarlierRecords [][]byte
}

// TokenOwner identifies a user with key patterns, by a hash of its name and one of its patterns.
type TokenOwner uint64

// NewTokenOwner returns an owner that does not match the zero value.
func NewTokenOwner(nameHash, patternsHash uint32) TokenOwner {
	return TokenOwner(max(nameHash, 1))<<32 | TokenOwner(max(patternsHash, 1))
}

// Matches reports whether both have the same name or the same patterns.
func (o TokenOwner) Matches(other TokenOwner) bool {
	return o>>32 == other>>32 || uint32(o) == uint32(other)
}

// IsPartialAbort reports whether the record is from the RESOLVE of a user with key patterns.
func (r *TokenRecord) IsPartialAbort() bool { return r.Owner != 0 && !r.HasReply() }

// HasReply reports whether the token's write has run.
func (r *TokenRecord) HasReply() bool { return r.IsCommitted || r.IsFailed }

// digestTokenVersion replaces rowVersion in a TokenRecord with HasDigest, and ownedTokenVersion replaces that in one with an Owner.
// One with IsScoped has scopedTokenVersion.
const digestTokenVersion, ownedTokenVersion, scopedTokenVersion = 2, 3, 4

// SerializeTokenRecord serializes the value of a token's row.
func SerializeTokenRecord(c *codec.Coder, r *TokenRecord) {
	hasOwner, isScoped := r.Owner != 0, r.IsScoped()
	if c.IsDecoding() {
		isScoped = codec.HasVersion(c.GetBytes(), scopedTokenVersion)
		r.HasDigest, hasOwner = !codec.HasVersion(c.GetBytes(), rowVersion), codec.HasVersion(c.GetBytes(), ownedTokenVersion)
	}
	version := max(rowVersion, codec.SelectFlag[uint8](r.HasDigest, digestTokenVersion), codec.SelectFlag[uint8](hasOwner, ownedTokenVersion),
		codec.SelectFlag[uint8](isScoped, scopedTokenVersion))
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
	if isScoped {
		codec.Fixed(c, &r.Owner)
		SerializePatterns(c, &r.OwnerPatterns)
		SerializePatterns(c, &r.EarlierRecords)
	} else if hasOwner {
		if codec.Fixed(c, &r.Owner); !r.HasReply() {
			SerializePatterns(c, &r.AbortedPatterns)
		}
	}
}

// SerializePatterns serializes a user's key patterns. codec.Slice would move the Coder of every token and payload to the heap.
func SerializePatterns(c *codec.Coder, patterns *[][]byte) {
	if patternCount := codec.Length(c, len(*patterns)); c.IsDecoding() {
		*patterns = make([][]byte, patternCount)
	}
	for index := range *patterns {
		codec.Bytes(c, &(*patterns)[index])
	}
}
