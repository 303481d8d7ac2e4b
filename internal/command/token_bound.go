package command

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

// getDiscardBound returns the bound of the records that a store may discard, whose CreatedAt is a horizon for every slot.
// An expired record stays for ageMargin, so that this horizon is too old to affect a RESOLVE within the retention.
func (l TokenLifetime) getDiscardBound() TokenLifetime {
	return TokenLifetime{max(l.CreatedAt-ageMargin.Milliseconds(), 0), max(l.Deadline-ageMargin.Milliseconds(), 0)}
}

// Merge returns the later of each time.
func (l TokenLifetime) Merge(other TokenLifetime) TokenLifetime {
	return TokenLifetime{max(l.CreatedAt, other.CreatedAt), max(l.Deadline, other.Deadline)}
}

// GetSummary returns the summary of one token.
func (l TokenLifetime) GetSummary() TokenSummary {
	return TokenSummary{Latest: l, minDeadline: l.Deadline, minRetention: l.Deadline - l.CreatedAt}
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
	Latest                    TokenLifetime
	minDeadline, minRetention int64
}

// Merge returns the summary of both sets.
func (s TokenSummary) Merge(other TokenSummary) TokenSummary {
	return TokenSummary{s.Latest.Merge(other.Latest), min(s.minDeadline, other.minDeadline), min(s.minRetention, other.minRetention)}
}

// SerializeTokenSummary serializes a TokenSummary.
func SerializeTokenSummary(c *codec.Coder, s *TokenSummary) {
	serializeTokenLifetime(c, &s.Latest)
	codec.Signed(c, &s.minDeadline, s.Latest.Deadline)
	codec.Signed(c, &s.minRetention, 0)
}

// CompileTokenBound returns the proposal that drops every summarized token that is past its deadline at now,
// or false if there is none.
func CompileTokenBound(summaries []TokenSummary, now order.Timestamp) (operation Operation, isDue bool) {
	nowMilliseconds := int64(convertTimestamp(now))
	raise := instruction{opcode: opcodeRaiseTokenBound, options: optionAmount}
	for _, s := range summaries {
		if s.minDeadline < nowMilliseconds {
			raise.amount, isDue = max(raise.amount, min(s.Latest.CreatedAt+ageMargin.Milliseconds(), nowMilliseconds-s.minRetention)), true
		}
	}
	if !isDue {
		return Operation{}, false
	}
	compiled := program{instructions: []instruction{raise}}
	return compiled.buildOperation(KindWrite, 0, []order.KeyHash{order.GlobalKey}), true
}

// boundRecord is the row at TokenBoundKey. Only a global proposal writes it, and any proposal may read it (rule 17).
type boundRecord struct {
	// dropped holds at every position after the last write of the row, and next at those after switchPosition.
	dropped, next  TokenLifetime
	switchPosition order.Position
}

func serializeBoundRecord(c *codec.Coder, r *boundRecord) {
	serializeHeader(c, "token bound")
	serializeTokenLifetime(c, &r.dropped)
	serializeTokenLifetime(c, &r.next)
	codec.Unsigned(c, &r.switchPosition.Epoch)
	codec.Signed(c, &r.switchPosition.Timestamp, 0)
}

// DecodeDroppedBound returns, of the row at TokenBoundKey, the bound whose tokens no later proposal can see.
func DecodeDroppedBound(value []byte) TokenLifetime {
	var record boundRecord
	serializeBoundRecord(codec.NewDecoder(value), &record)
	return record.dropped.getDiscardBound()
}

func scanBoundRecord(scanner RowScanner) (record boundRecord) {
	scanner.Scan([]byte(TokenBoundKey), []byte(TokenBoundKey+"\x00"), func(_, value []byte) bool {
		serializeBoundRecord(codec.NewDecoder(value), &record)
		return false
	})
	return record
}

// ScanFunc is a function that implements RowScanner.
type ScanFunc func(from, to []byte, visit func(storageKey, value []byte) bool)

// Scan calls f.
func (f ScanFunc) Scan(from, to []byte, visit func(storageKey, value []byte) bool) {
	f(from, to, visit)
}

// OmitDroppedTokens returns the rows of a snapshot without the tokens that its store may or may not have discarded.
func OmitDroppedTokens(scanner RowScanner) ScanFunc {
	return func(from, to []byte, visit func(storageKey, value []byte) bool) {
		var bound TokenLifetime
		if len(to) == 0 || to[0] >= RowCompactToken {
			bound = scanBoundRecord(scanner).dropped.getDiscardBound()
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

// markTokenExpired returns a copy of the value of a RowCompactToken with tokenIsExpired.
func markTokenExpired(value []byte) []byte {
	marked := slices.Clone(value)
	marked[0] |= tokenIsExpired
	return marked
}

// isTokenSuperseded reports whether the token of an expired compactRow has a later record in a row of kind rowToken.
func isTokenSuperseded(scanner RowScanner, compactRow Row) bool {
	tokenKey := convertToTokenKey(compactRow.StorageKey)
	return findFirstRow(scanner, tokenKey, append(slices.Clip(tokenKey), 0)) != nil
}

// OmitSupersededTokens removes from rows, which are tokens as of one position, each RowCompactToken whose token also has a
// record of kind rowToken among them. That record is the later one, since no compact row is stored beside it.
func OmitSupersededTokens(rows []Row) []Row {
	isStored := map[string]bool{}
	for _, row := range rows {
		if IsLegacyToken(row.StorageKey) && len(row.Value) > 0 {
			isStored[string(row.StorageKey)] = true
		}
	}
	return slices.DeleteFunc(rows, func(row Row) bool {
		return row.StorageKey[0] == RowCompactToken && isStored[string(convertToTokenKey(row.StorageKey))]
	})
}

// scanHorizons visits the horizon of each slot from firstSlot through lastSlot, raised to minimum unless that is
// zero. It reports false if visit did.
func scanHorizons(scanner RowScanner, firstSlot, lastSlot uint16, minimum milliseconds, visit func(Row) bool) bool {
	horizons := map[uint16]milliseconds{}
	scanner.Scan(appendSlotPrefix(nil, rowHorizon, firstSlot), appendSlotPrefix(nil, rowHorizon, lastSlot+1), func(storageKey, value []byte) bool {
		var horizon milliseconds
		serializeHorizon(codec.NewDecoder(value), &horizon)
		horizons[decodeSlot(storageKey)] = horizon
		return true
	})
	for slot := firstSlot; slot <= lastSlot; slot++ {
		horizon, isStored := horizons[slot]
		if (isStored || minimum != 0) && !visit(Row{appendSlotPrefix(nil, rowHorizon, slot), encodeHorizon(max(horizon, minimum))}) {
			return false
		}
	}
	return true
}

func (x *executor) getBoundRecord() (record boundRecord) {
	x.decodeRow([]byte(TokenBoundKey), func(c *codec.Coder) { serializeBoundRecord(c, &record) })
	return record
}

// getTokenBound returns the bound at the executor's position.
func (x *executor) getTokenBound() TokenLifetime {
	record := x.getBoundRecord()
	if record.switchPosition.IsBefore(x.position) {
		return record.next
	}
	return record.dropped
}

// raiseTokenBound drops the tokens that are past their deadline and were created by horizon, for the proposals that
// are over order.GlobalDelay later. It does nothing until the previous bound holds, which proposals may still read.
func (x *executor) raiseTokenBound(horizon int64) {
	record := x.getBoundRecord()
	if x.reply.writeConstant(replyOK); x.failure != nil || !record.switchPosition.IsBefore(x.position) {
		return
	}
	raised := record.next.Merge(TokenLifetime{CreatedAt: horizon, Deadline: int64(x.now.earliest)})
	encoder := codec.NewEncoder(nil)
	serializeBoundRecord(encoder, &boundRecord{dropped: record.next, next: raised, switchPosition: x.position.AddGlobalDelay()})
	x.state.Set([]byte(TokenBoundKey), encoder.GetBytes())
}
