package command

import (
	"time"

	"github.com/vurelia/onetrip/internal/order"
)

// maxDriftDivisor bounds the rate error of a monotonic clock.
const maxDriftDivisor = 1000

// ElapsedSearch finds the provisional deadlines that have certainly passed while the interval is open. A duration
// started before the search first saw it, so the monotonic clock alone shows when it has elapsed. The zero value is ready for use.
type ElapsedSearch struct {
	// cursor is the index row at which the present pass continues, or nil.
	cursor []byte
	// seenAt and previousSeenAt have the first sighting of each start that the present and the previous pass found.
	seenAt, previousSeenAt map[order.Uptime]time.Duration
}

// CollectSettlements examines the provisional deadlines of the next slots until limit is reached, and returns
// proposals that settle those whose duration has elapsed. Proposing one twice is safe.
func (s *ElapsedSearch) CollectSettlements(rows RowReader, index RowScanner, readMonotonic func() time.Duration, limit int) (operations []Operation) {
	if s.cursor == nil {
		s.seenAt, s.previousSeenAt = map[order.Uptime]time.Duration{}, s.seenAt
	}
	var groups []provisionalGroup
	groups, s.cursor = groupProvisional(rows, index, s.cursor, limit)
	now := readMonotonic()
	for _, group := range groups {
		seenAt, isKnown := s.previousSeenAt[group.start]
		if !isKnown {
			seenAt = now
		}
		s.seenAt[group.start] = seenAt
		if age := convertDuration(now - seenAt - (now-seenAt)/maxDriftDivisor); age > group.minDuration && !mayDropRefund(rows, group.keys) {
			operations = append(operations, group.buildSettlement(optionIfEarlier, age))
		}
	}
	return operations
}

// mayDropRefund reports whether the lowest deadline of one of keys, which a settlement by its duration gives it, is not
// after the tombstone of one of its counters. That tombstone can be older than the key (rule T6).
func mayDropRefund(rows RowReader, keys [][]byte) bool {
	readKey := func(key []byte) record { return readRecord(rows, appendRecordKey(nil, key, order.HashKey(key))) }
	for _, key := range keys {
		stored := readKey(key)
		for _, refund := range stored.refunds {
			if readKey(refund.counter).tombstone >= max(stored.getLowestDeadline(), 1) {
				return true
			}
		}
	}
	return false
}
