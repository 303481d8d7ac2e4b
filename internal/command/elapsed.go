package command

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/order"
)

// maxDriftDivisor bounds the rate error of a monotonic clock.
const maxDriftDivisor = 1000

// While over maxRefundSearchRows deadlines may precede an elapsed duration, the search settles nothing.
const maxRefundSearchRows = 1 << 16

// sightingDelay is the allowance for the time from the start of a duration to its first sighting: a commit and a sweep interval.
const sightingDelay = time.Second

// ElapsedSearch finds the provisional deadlines that have certainly passed while the interval is open. A duration
// started before the search first saw it, so the monotonic clock alone shows when it has elapsed. The zero value is ready for use.
type ElapsedSearch struct {
	// cursor is the index row at which the present pass continues, or nil.
	cursor []byte
	// seenAt and previousSeenAt have the first sighting of each start that the present and the previous pass found.
	seenAt, previousSeenAt map[order.Uptime]time.Duration
	// unblocked and previousUnblocked have the refunds that a pass has seen without a tombstone that would drop them.
	unblocked, previousUnblocked map[provisionalRefund]bool
}

// provisionalRefund is the refund of counter by key, whose provisional deadline has a term with start.
type provisionalRefund struct {
	start        order.Uptime
	key, counter string
}

// CollectSettlements examines the provisional deadlines of the next slots until limit is reached, and returns
// proposals that settle those whose duration has elapsed. Proposing one twice is safe.
func (s *ElapsedSearch) CollectSettlements(rows RowReader, index RowScanner, readMonotonic func() time.Duration, limit int) (operations []Operation) {
	if s.cursor == nil {
		s.seenAt, s.previousSeenAt = map[order.Uptime]time.Duration{}, s.seenAt
		s.unblocked, s.previousUnblocked = map[provisionalRefund]bool{}, s.unblocked
	}
	var groups []provisionalGroup
	groups, s.cursor = groupProvisional(rows, index, s.cursor, limit)
	now, ages := readMonotonic(), map[provisionalGroupID]milliseconds{}
	for _, group := range groups {
		seenAt, isKnown := s.previousSeenAt[group.start]
		if !isKnown {
			seenAt = now
		}
		s.seenAt[group.start] = seenAt
		mayDropRefund := s.inspectRefunds(rows, group, convertDuration(now-seenAt+sightingDelay))
		if age := convertDuration(now - seenAt - (now-seenAt)/maxDriftDivisor); age > group.minDuration && !mayDropRefund {
			ages[group.provisionalGroupID] = age
		}
	}
	omitRefundedGroups(rows, index, groups, ages)
	for _, group := range groups {
		if age, isDue := ages[group.provisionalGroupID]; isDue {
			operations = append(operations, group.buildSettlement(optionIfEarlier, age))
		}
	}
	return operations
}

// omitRefundedGroups deletes from ages each group with an elapsed counter that a key with a possibly earlier deadline
// refunds. A tombstone at that counter's lowest deadline would not drop the refund (rule T6). A key that shares a group with
// its counter is exempt: one proposal dates both by the same lower end, and the key would otherwise block its own settlement.
func omitRefundedGroups(rows RowReader, index RowScanner, groups []provisionalGroup, ages map[provisionalGroupID]milliseconds) {
	counters, slots, latest := map[string]record{}, map[uint16]bool{}, milliseconds(0)
	for _, group := range groups {
		age, isDue := ages[group.provisionalGroupID]
		if !isDue {
			continue
		}
		for _, key := range group.keys {
			stored := readKeyRecord(rows, key)
			if slices.ContainsFunc(stored.provisional.terms, func(t deadlineTerm) bool { return t.start == group.start && t.duration < age }) {
				counters[string(key)], slots[group.slot], latest = record{deadline: stored.deadline, provisional: stored.provisional}, true, max(latest, stored.deadline)
			}
		}
	}
	if len(counters) == 0 {
		return
	}
	from, _ := getProvisionalRange()
	isRefunded, rowCount := map[string]bool{}, 0
	index.Scan(from, appendExpiryKey(nil, latest+1, []byte{rowRecord}), func(indexKey, _ []byte) bool {
		if recordKey := indexKey[expiryPrefixBytes:]; recordKey[0] == rowRecord && slots[decodeSlot(recordKey)] {
			stored := readRecord(rows, recordKey)
			for _, refund := range stored.refunds {
				if counter := counters[string(refund.counter)]; stored.getLowestDeadline() <= counter.deadline && !stored.provisional.sharesStart(counter.provisional) {
					isRefunded[string(refund.counter)] = true
				}
			}
		}
		rowCount++
		return rowCount <= maxRefundSearchRows
	})
	for _, group := range groups {
		if rowCount > maxRefundSearchRows || slices.ContainsFunc(group.keys, func(key []byte) bool { return isRefunded[string(key)] }) {
			delete(ages, group.provisionalGroupID)
		}
	}
}

func (p provisionalDeadline) sharesStart(other provisionalDeadline) bool {
	return slices.ContainsFunc(p.terms, func(term deadlineTerm) bool {
		return slices.ContainsFunc(other.terms, func(t deadlineTerm) bool { return t.start == term.start })
	})
}

func readKeyRecord(rows RowReader, key []byte) record {
	return readRecord(rows, appendRecordKey(nil, key, order.HashKey(key)))
}

// inspectRefunds reports whether the lowest deadline of a key of group, which a settlement by its duration gives it, is not
// after a counter's tombstone that can be older than the key (rule T6). One that has appeared since an earlier pass follows
// the key's end only if the duration is at most maxAge. Otherwise the lower end may have jumped forward.
func (s *ElapsedSearch) inspectRefunds(rows RowReader, group provisionalGroup, maxAge milliseconds) (mayDropRefund bool) {
	for _, key := range group.keys {
		stored := readKeyRecord(rows, key)
		mayHaveElapsed := slices.ContainsFunc(stored.provisional.terms, func(t deadlineTerm) bool { return t.start == group.start && t.duration <= maxAge })
		for _, refund := range stored.refunds {
			id := provisionalRefund{group.start, string(key), string(refund.counter)}
			if mayHaveElapsed && s.previousUnblocked[id] || readKeyRecord(rows, refund.counter).tombstone < max(stored.getLowestDeadline(), 1) {
				s.unblocked[id] = true
			} else {
				mayDropRefund = true
			}
		}
	}
	return mayDropRefund
}
