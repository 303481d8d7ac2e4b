package statemachine

import (
	"math"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const maxTokenTimeJump = rowformat.MaxTokenTimeJump

// tokenClock gives the time by which the sweep judges tokens. That follows a forward jump of the lower end, and the lower end
// at the start of the process, only once the retention of every earlier token has elapsed by the monotonic clock. So clocks that
// are ahead after a reboot, which look like an outage, drop no token early. Each offset is a time minus the monotonic clock.
type tokenClock struct {
	// trustedOffset is zero until a time is known, which is before every deadline.
	trustedOffset time.Duration
	// pendingOffset, unless zero, was that of the lower end at pendingSince, and is not trusted yet.
	pendingOffset, pendingSince time.Duration
	// limitedAt is the uptime at which findStartLimit last kept pendingOffset from being trusted.
	limitedAt time.Duration
	// lastOffset is that of the lower end in the last call. jumpedAt is the uptime of the first call, or of the last forward jump.
	lastOffset, jumpedAt time.Duration
	// findStartLimit, unless nil, returns the latest time at which the clock may have been elapsed ago.
	findStartLimit func(elapsed time.Duration) order.Timestamp
}

// computeDelay returns how far the clock is behind lowerEnd. reachedTime is a time that the clock of any site has reached, or zero.
func (c *tokenClock) computeDelay(lowerEnd, reachedTime order.Timestamp, uptime, retention time.Duration) time.Duration {
	offset := time.Duration(lowerEnd) - uptime
	if c.lastOffset == 0 || offset > c.lastOffset+maxTokenTimeJump {
		c.jumpedAt = uptime
	}
	if c.lastOffset = offset; c.pendingOffset == 0 {
		c.pendingOffset, c.pendingSince = offset, uptime
	}
	if uptime-max(c.pendingSince, c.limitedAt) >= retention {
		c.trustPendingOffset(offset, uptime)
	}
	// reachedTime may include maxTokenTimeJump, which would otherwise accumulate.
	c.trustedOffset = min(max(c.trustedOffset, time.Duration(reachedTime)-maxTokenTimeJump-uptime), offset)
	delay := max(offset-c.trustedOffset-maxTokenTimeJump, 0)
	if delay == 0 && c.pendingOffset != 0 && c.pendingSince == uptime {
		c.pendingOffset = 0 // A later jump then starts its own period.
	}
	return delay
}

// trustPendingOffset raises trustedOffset as far as the stored tokens allow. offset is that of the lower end at uptime.
func (c *tokenClock) trustPendingOffset(offset, uptime time.Duration) {
	c.pendingOffset = min(c.pendingOffset, offset) // After a step back, a later jump needs its own period.
	allowedOffset := c.pendingOffset
	if c.findStartLimit != nil {
		allowedOffset = min(allowedOffset, time.Duration(c.findStartLimit(uptime-c.pendingSince))-c.pendingSince)
	}
	if c.trustedOffset = max(c.trustedOffset, allowedOffset); c.trustedOffset >= c.pendingOffset {
		c.pendingOffset = 0
	} else {
		c.limitedAt = uptime
	}
}

// findTokenStartLimit implements tokenClock.findStartLimit. A clock that was at a token's creation time drops it no sooner than its retention later.
func (m *Machine) findTokenStartLimit(elapsed time.Duration) order.Timestamp {
	const unlimited = order.Milliseconds(math.MaxInt64 / time.Millisecond)
	limit := unlimited
	m.store.CorrectTokenSummaries()
	for _, s := range m.store.ListTokenSummaries() {
		if s.Latest.Deadline-s.MinCreatedAt > elapsed.Milliseconds() {
			limit = min(limit, order.Milliseconds(s.MinCreatedAt))
		}
	}
	// A slot move or a restore brings old tokens without their bound. Their token clock had passed the horizon of their
	// own slot. That of another slot may be from a partition whose token clock is ahead.
	if limit != unlimited {
		limit = max(limit, rowformat.ScanEarliestHorizon(m.store, m.sweep.slots)-order.ConvertDuration(elapsed))
	}
	return order.Timestamp(time.Duration(limit) * time.Millisecond)
}

// addClockRefresh adds the summary of a due token if a token has outlasted the retention, and the stored bound is that old.
// Otherwise the clock of the next process would continue from an older time, for as long as that token's retention.
func (s *sweepState) addClockRefresh(summaries []rowformat.TokenSummary, tokenTime order.Timestamp) []rowformat.TokenSummary {
	oldest := order.ConvertTimestamp(tokenTime.Add(-s.tokenRetention))
	isOld := func(summary rowformat.TokenSummary) bool {
		return summary.MinCreatedAt < int64(oldest)-rowformat.AgeMargin.Milliseconds()
	}
	if s.tokenRetention == 0 || !slices.ContainsFunc(summaries, isOld) || order.ConvertTimestamp(s.readReachedTokenTime(s.tokenRetention)) >= oldest {
		return summaries
	}
	return append(summaries, rowformat.TokenLifetime{CreatedAt: int64(oldest) - 1, Deadline: int64(order.ConvertTimestamp(tokenTime)) - 1}.GetSummary())
}

// UpdateTokenClock sets the time by which CollectExpired judges tokens, and has the restrictions of that method. lowerEnd was
// read at uptime, by the process's monotonic clock. The first call should come as early as lowerEnd is known.
func (m *Machine) UpdateTokenClock(lowerEnd order.Timestamp, uptime, retention time.Duration) {
	m.sweep.tokenRetention, m.sweep.tokenClock.findStartLimit = retention, m.findTokenStartLimit
	m.sweep.tokenDelay = m.sweep.tokenClock.computeDelay(lowerEnd, m.sweep.readReachedTokenTime(retention), uptime, retention)
	m.sweep.timeSinceJump = uptime - m.sweep.tokenClock.jumpedAt
	m.tokenJumpTime.Store(int64(lowerEnd.Add(-m.sweep.timeSinceJump)))
}

// GetTokenJumpTime returns the lower end at the first UpdateTokenClock or after its last forward jump, or zero. Any goroutine may call it.
func (m *Machine) GetTokenJumpTime() order.Timestamp { return order.Timestamp(m.tokenJumpTime.Load()) }

// isIndexedTokenKept reports whether tokenKey, which is due in the expiry index, is a client's token whose retention has not elapsed since the
// start or the last jump. The bound, from which the token clock continues, may have been ahead of that token since its creation.
func (s *sweepState) isIndexedTokenKept(tokenKey []byte) bool {
	if s.tokenRetention == 0 || rowformat.IsInternalToken(tokenKey) {
		return false
	}
	encoded, isStored := s.Get(tokenKey)
	if !isStored {
		return false
	}
	token := rowformat.DecodeTokenLifetime(encoded)
	return token.Deadline-token.CreatedAt > s.timeSinceJump.Milliseconds()
}

// readReachedTokenTime returns GetReachedTime of the stored bound, or zero.
func (s *sweepState) readReachedTokenTime(retention time.Duration) order.Timestamp {
	encoded, isStored := s.Get([]byte(rowformat.TokenBoundKey))
	var record rowformat.BoundRecord
	decoder := codec.NewDecoder(encoded)
	if rowformat.SerializeBoundRecord(decoder, &record); !isStored || decoder.Finish() != nil {
		return 0
	}
	return order.Timestamp(time.Duration(record.GetReachedTime(retention)) * time.Millisecond)
}
