package rowformat

import (
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// MaxTokenTimeJump is the forward jump of the lower end that a token clock follows at once. It exceeds the width of a closed interval.
const MaxTokenTimeJump = time.Second

// GetReachedTime returns a lower bound of the token clock that last raised the bound. The bound's
// deadline alone is not one, since before cluster version 2 it is the lower end of that proposal.
func (r *BoundRecord) GetReachedTime(retention time.Duration) order.Milliseconds {
	return order.Milliseconds(min(r.Next.CreatedAt+retention.Milliseconds(), r.Next.Deadline))
}

// TokenRebase converts the tokens of a slot move from their source's token clock to the lower end, which
// no token clock exceeds (rule S11). The zero value changes no row.
type TokenRebase struct {
	retention, sourceTime, lowerEnd, jumpTime order.Milliseconds
}

// NewTokenRebase returns the TokenRebase for the partition whose rows are in source. retention is token_retention.
// jumpTime is the lower end at the start of the source's token clock, or after its last forward jump.
func NewTokenRebase(source RowScanner, lowerEnd, jumpTime order.Timestamp, retention time.Duration) TokenRebase {
	record := scanBoundRecord(source)
	sourceTime := record.GetReachedTime(retention) - order.ConvertDuration(MaxTokenTimeJump)
	return TokenRebase{order.ConvertDuration(retention), sourceTime, order.ConvertTimestamp(lowerEnd), order.ConvertTimestamp(jumpTime)}
}

// NewTokenRestart returns the TokenRebase for a source whose token clock and jumps are unknown, at a time from earliest
// to latest. It moves each earlier creation time to latest.
func NewTokenRestart(earliest, latest order.Milliseconds) TokenRebase {
	return TokenRebase{lowerEnd: latest, jumpTime: earliest}
}

// RebaseRow is ShiftLongToken that also raises a horizon with a LastExpiry, since the destination does not know jumpTime. RESOLVE
// then replies "forgotten" for each write that precedes jumpTime, and whose age at lowerEnd reaches the retention of that LastExpiry.
func (r TokenRebase) RebaseRow(row Row) Row {
	if row.StorageKey[0] != RowHorizon {
		return r.ShiftLongToken(row)
	}
	horizon := DecodeHorizon(row.Value)
	minimum := min(r.lowerEnd-horizon.LastExpiry.Retention, r.jumpTime) - order.ConvertDuration(AgeMargin)
	if horizon.LastExpiry.Retention == 0 || horizon.CreatedAt >= minimum {
		return row
	}
	return Row{StorageKey: row.StorageKey, Value: EncodeHorizon(Horizon{minimum, horizon.LastExpiry})}
}

// ShiftLongToken returns row unchanged, unless it is a client's unexpired token that outlasts token_retention, or precedes jumpTime.
// The lower end measures the age of any other token, which has lasted its retention by the time that a token clock follows a later jump.
func (r TokenRebase) ShiftLongToken(row Row) Row {
	isCompact := row.StorageKey[0] == RowCompactToken
	if len(row.Value) == 0 || !isCompact && !IsLegacyToken(row.StorageKey) || row.Value[0]&tokenIsExpired != 0 {
		return row
	}
	if !isCompact { // The bound may have been ahead of this row since its creation.
		r.sourceTime = 0
	}
	lifetime := DecodeTokenLifetime(row.Value)
	row = row.ShiftTimes(r.computeShift(order.Milliseconds(lifetime.CreatedAt), order.Milliseconds(lifetime.Deadline)))
	if !codec.HasVersion(row.Value, scopedTokenVersion) {
		return row
	}
	var token TokenRecord
	decoder, encoder := codec.NewDecoder(row.Value), codec.NewEncoder(nil)
	if SerializeTokenRecord(decoder, &token); decoder.Finish() != nil {
		return row
	}
	for _, earlier := range token.ListRecords()[:len(token.EarlierRecords)] { // The row lasts as long as each record.
		token.Deadline = max(token.Deadline, earlier.Deadline+r.computeShift(earlier.CreatedAt, earlier.Deadline))
	}
	SerializeTokenRecord(encoder, &token)
	return Row{StorageKey: row.StorageKey, Value: encoder.GetBytes()}
}

func (r TokenRebase) computeShift(createdAt, deadline order.Milliseconds) order.Milliseconds {
	if deadline-createdAt <= r.retention && createdAt >= r.jumpTime {
		return 0
	}
	return max(r.lowerEnd-max(createdAt, r.sourceTime), 0)
}

// ScanEarliestHorizon returns the earliest horizon of any slot. It returns zero if slots is empty, or one of them has no horizon.
func ScanEarliestHorizon(scanner RowScanner, slots slotmap.Table) (earliest order.Milliseconds) {
	var rowCount, coveredCount int
	scanner.Scan([]byte{RowHorizon}, []byte{RowHorizon + 1}, func(storageKey, value []byte) bool {
		horizon := DecodeHorizon(value).CreatedAt
		if rowCount++; rowCount == 1 || horizon < earliest {
			earliest = horizon
		}
		if slots.FindRun(DecodeSlot(storageKey)).Version != 0 {
			coveredCount++
		}
		return true
	})
	if coveredCount == 0 || coveredCount < slots.CountSlots() {
		return 0
	}
	return earliest
}
