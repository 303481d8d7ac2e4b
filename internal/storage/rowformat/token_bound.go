package rowformat

import (
	"slices"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// TokenLifetime is a creation time and a deadline in milliseconds: those of a token, or a bound on those of many.
type TokenLifetime struct{ CreatedAt, Deadline int64 }

// Covers reports whether token is below the bound in both times.
func (l TokenLifetime) Covers(token TokenLifetime) bool {
	return token.Deadline < l.Deadline && token.CreatedAt <= l.CreatedAt
}

// GetDiscardBound returns the bound of the records that a store may discard, whose CreatedAt is a horizon for every slot.
// An expired record stays for AgeMargin, so that this horizon is too old to affect a RESOLVE within the retention.
func (l TokenLifetime) GetDiscardBound() TokenLifetime {
	return TokenLifetime{max(l.CreatedAt-AgeMargin.Milliseconds(), 0), max(l.Deadline-AgeMargin.Milliseconds(), 0)}
}

// Merge returns the later of each time.
func (l TokenLifetime) Merge(other TokenLifetime) TokenLifetime {
	return TokenLifetime{max(l.CreatedAt, other.CreatedAt), max(l.Deadline, other.Deadline)}
}

// GetSummary returns the summary of one token.
func (l TokenLifetime) GetSummary() TokenSummary {
	return TokenSummary{Latest: l, MinDeadline: l.Deadline, MinRetention: l.Deadline - l.CreatedAt, MinCreatedAt: l.CreatedAt}
}

func serializeTokenLifetime(c *codec.Coder, l *TokenLifetime) {
	codec.Signed(c, &l.CreatedAt, 0)
	codec.Signed(c, &l.Deadline, l.CreatedAt)
}

// DecodeTokenLifetime decodes the fields after the header of a valid token's row.
func DecodeTokenLifetime(value []byte) (token TokenLifetime) {
	serializeTokenLifetime(codec.NewDecoder(value[1:]), &token)
	return token
}

// TokenSummary bounds the lifetimes of a set of tokens that is not empty.
type TokenSummary struct {
	Latest                                  TokenLifetime
	MinDeadline, MinRetention, MinCreatedAt int64
}

// Merge returns the summary of both sets.
func (s TokenSummary) Merge(other TokenSummary) TokenSummary {
	return TokenSummary{s.Latest.Merge(other.Latest), min(s.MinDeadline, other.MinDeadline), min(s.MinRetention, other.MinRetention), min(s.MinCreatedAt, other.MinCreatedAt)}
}

// SerializeTokenSummary serializes a TokenSummary. Before cluster version 2 a decoder estimates MinCreatedAt, which is
// too late if the tokens have different retentions.
func SerializeTokenSummary(c *codec.Coder, s *TokenSummary) {
	serializeTokenLifetime(c, &s.Latest)
	codec.Signed(c, &s.MinDeadline, s.Latest.Deadline)
	codec.Signed(c, &s.MinRetention, 0)
	if c.ClusterVersion >= 2 {
		codec.Signed(c, &s.MinCreatedAt, s.Latest.CreatedAt)
	} else if c.IsDecoding() {
		s.MinCreatedAt = min(s.MinDeadline-s.MinRetention, s.Latest.CreatedAt)
	}
}

// BoundRecord is the row at TokenBoundKey. Only a global proposal writes it, and any proposal may read it (rule 17).
type BoundRecord struct {
	// Dropped holds at every position after the last write of the row, and next at those after SwitchPosition.
	Dropped, Next  TokenLifetime
	SwitchPosition order.Position
	// DroppedExpiry and NextExpiry describe the tokens that each bound covers.
	DroppedExpiry, NextExpiry LastExpiry
}

// SerializeBoundRecord serializes the value of the row at TokenBoundKey.
func SerializeBoundRecord(c *codec.Coder, r *BoundRecord) {
	hasExpiry := serializeExpiryHeader(c, "token bound", r.NextExpiry != LastExpiry{})
	serializeTokenLifetime(c, &r.Dropped)
	serializeTokenLifetime(c, &r.Next)
	codec.Unsigned(c, &r.SwitchPosition.Epoch)
	if codec.Signed(c, &r.SwitchPosition.Timestamp, 0); hasExpiry {
		serializeLastExpiry(c, &r.DroppedExpiry)
		serializeLastExpiry(c, &r.NextExpiry)
	}
}

// DecodeDroppedBound returns, of the row at TokenBoundKey, the bound whose tokens no later proposal can see.
func DecodeDroppedBound(value []byte) TokenLifetime {
	var record BoundRecord
	SerializeBoundRecord(codec.NewDecoder(value), &record)
	return record.Dropped.GetDiscardBound()
}

func scanBoundRecord(scanner RowScanner) (record BoundRecord) {
	scanner.Scan([]byte(TokenBoundKey), []byte(TokenBoundKey+"\x00"), func(_, value []byte) bool {
		SerializeBoundRecord(codec.NewDecoder(value), &record)
		return false
	})
	return record
}

// OmitDroppedTokens returns the rows of a snapshot without the tokens that its store may or may not have discarded.
func OmitDroppedTokens(scanner RowScanner) ScanFunc {
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		var bound TokenLifetime
		if len(to) == 0 || to[0] >= RowCompactToken {
			bound = scanBoundRecord(scanner).Dropped.GetDiscardBound()
		}
		omitCoveredTokens(scanner, bound).Scan(from, to, visit)
	}
}

func omitCoveredTokens(scanner RowScanner, bound TokenLifetime) ScanFunc {
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		scanner.Scan(from, to, func(storageKey, value []byte) bool {
			return storageKey[0] == RowCompactToken && bound.Covers(DecodeTokenLifetime(value)) || visit(storageKey, value)
		})
	}
}

// isTokenExpired reports whether the value of a RowCompactToken has tokenIsExpired, or bound covers it.
func isTokenExpired(bound TokenLifetime, value []byte) bool {
	return value[0]&tokenIsExpired != 0 || bound.Covers(DecodeTokenLifetime(value))
}

// MarkTokenExpired returns a copy of the value of a RowCompactToken with tokenIsExpired.
func MarkTokenExpired(value []byte) []byte {
	marked := slices.Clone(value)
	marked[0] |= tokenIsExpired
	return marked
}

// isTokenSuperseded reports whether the token of an expired compactRow has a later record in a row of kind RowToken.
func isTokenSuperseded(scanner RowScanner, compactRow Row) bool {
	tokenKey := ConvertToTokenKey(compactRow.StorageKey)
	return FindFirstRow(scanner, tokenKey, append(slices.Clip(tokenKey), 0)) != nil
}

// OmitSupersededTokens removes from rows, which are tokens as of one position, each RowCompactToken whose token also has a
// record of kind RowToken among them. That record is the later one, since no compact row is stored beside it.
func OmitSupersededTokens(rows []Row) []Row {
	isStored := map[string]bool{}
	for _, row := range rows {
		if IsLegacyToken(row.StorageKey) && len(row.Value) > 0 {
			isStored[string(row.StorageKey)] = true
		}
	}
	return slices.DeleteFunc(rows, func(row Row) bool {
		return row.StorageKey[0] == RowCompactToken && isStored[string(ConvertToTokenKey(row.StorageKey))]
	})
}
