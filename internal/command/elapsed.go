package command

import (
	"iter"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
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
func (s *ElapsedSearch) CollectSettlements(rows RowReader, index RowScanner, readMonotonic func() time.Duration, limit int) []Operation {
	if s.cursor == nil {
		s.seenAt, s.previousSeenAt = map[order.Uptime]time.Duration{}, s.seenAt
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
		if age := convertDuration(now - seenAt - (now-seenAt)/maxDriftDivisor); age > group.minDuration {
			ages[group.provisionalGroupID] = age
		}
	}
	return buildElapsedSettlements(rows, index, groups, ages)
}

// appendElapsedSettlement appends a proposal that declares the counters of the group, unless evaluateSettlement would refuse it.
func (g provisionalGroup) appendElapsedSettlement(operations []Operation, rows RowReader, age milliseconds) []Operation {
	var counters []order.KeyHash
	readKey := func(key []byte) record { return readKeyRecord(rows, key) }
	readTombstone := func(counter []byte) milliseconds {
		counters = append(counters, order.HashKey(counter))
		return readKey(counter).tombstone
	}
	if mayDropRefund(slices.Values(g.keys), readKey, readTombstone) {
		return operations
	}
	return append(operations, g.buildSettlement(optionIfEarlier, age, counters))
}

// evaluateSettlement reports whether the program may run, and replies if not. A settlement by elapsed duration must drop
// no refund: the sweep's rows may be of any age, so a counter can have ended since, and before that duration (rule T6).
func (x *executor) evaluateSettlement() bool {
	if !x.hasClockChecks || len(x.program.instructions) == 0 {
		return true
	}
	if first := &x.program.instructions[0]; first.opcode != opcodeSettle || !first.hasOption(optionIfEarlier) {
		return true
	}
	readTombstone := func(key []byte) milliseconds {
		if counter := x.loadCounter(key, 0); counter != nil {
			return counter.tombstone
		}
		return 0
	}
	if mayDropRefund(x.program.iterateKeys(), func(key []byte) record { return x.fetchEntry(key).record }, readTombstone) {
		x.reply.writeConstant(replyNullArray)
		return false
	}
	return true
}

// mayDropRefund reports whether a counter's tombstone is at or after the lowest deadline of one of keys, which a settlement
// by its duration gives it. It also returns true if they have over maxDueRefunds refunds.
func mayDropRefund(keys iter.Seq[[]byte], readKey func(key []byte) record, readTombstone func(counter []byte) milliseconds) bool {
	refundCount := 0
	for key := range keys {
		stored := readKey(key)
		if refundCount += len(stored.refunds); refundCount > maxDueRefunds {
			return true
		}
		if slices.ContainsFunc(stored.refunds, func(r refund) bool { return readTombstone(r.counter) >= max(stored.getLowestDeadline(), 1) }) {
			return true
		}
	}
	return false
}

// buildElapsedSettlements settles the groups in ages. A group waits while a key with a possibly earlier deadline refunds one of
// its elapsed counters, or while that is unknown: a tombstone at that counter's lowest deadline would not drop the refund (rule T6).
// If all such keys are certainly later, it is settled with them at the latest, since their refunds would otherwise end with the counter.
func buildElapsedSettlements(rows RowReader, index RowScanner, groups []provisionalGroup, ages map[provisionalGroupID]milliseconds) []Operation {
	groups = slices.DeleteFunc(groups, func(group provisionalGroup) bool {
		_, isDue := ages[group.provisionalGroupID]
		return !isDue
	})
	elapsed := findElapsedKeys(rows, groups, ages)
	earlierHolds, isComplete := elapsed.findRefunded(rows, index, appendExpiryKey(nil, elapsed.latestDeadline+1, []byte{rowRecord}))
	if !isComplete {
		return nil
	}
	var operations []Operation
	var waitingGroups []provisionalGroup
	settled := map[string]record{}
	for _, group := range groups {
		if slices.ContainsFunc(group.keys, func(key []byte) bool { return earlierHolds[string(key)] != nil }) {
			waitingGroups = append(waitingGroups, group)
		} else if extended := group.appendElapsedSettlement(operations, rows, ages[group.provisionalGroupID]); len(extended) > len(operations) {
			operations = extended
			for _, key := range group.keys {
				settled[string(key)] = elapsed.records[string(key)]
			}
		}
	}
	// An earlier end of a key with refunds could lose those to another counter that waits.
	mustWait := func(key []byte) bool {
		mayPrecede := func(hold string) bool { return !isCertainlyLater(settled[hold], elapsed.records[string(key)]) }
		return slices.ContainsFunc(earlierHolds[string(key)], mayPrecede) || len(readKeyRecord(rows, key).refunds) > 0
	}
	// These follow the holds, whose settlement a counter past its highest deadline would prevent by its tombstone.
	for _, group := range waitingGroups {
		if !slices.ContainsFunc(group.keys, mustWait) {
			operations = group.appendElapsedSettlement(operations, rows, ages[group.provisionalGroupID])
		}
	}
	return operations
}

// findElapsedKeys returns the keys of groups whose duration is below their group's age.
func findElapsedKeys(rows RowReader, groups []provisionalGroup, ages map[provisionalGroupID]milliseconds) (elapsed endedCounters) {
	for _, group := range groups {
		age := ages[group.provisionalGroupID]
		for _, key := range group.keys {
			stored := readKeyRecord(rows, key)
			if slices.ContainsFunc(stored.provisional.terms, func(t deadlineTerm) bool { return t.start == group.start && t.duration < age }) {
				elapsed.addCounter(key, stored)
			}
		}
	}
	return elapsed
}

// isCertainlyLater reports whether one process's monotonic clock, and both ends of the interval, date hold after counter.
func isCertainlyLater(hold, counter record) bool {
	if len(hold.provisional.terms) != 1 || len(counter.provisional.terms) != 1 {
		return false
	}
	holdTerm, counterTerm := hold.provisional.terms[0], counter.provisional.terms[0]
	return holdTerm.start.Process == counterTerm.start.Process &&
		holdTerm.duration-counterTerm.duration > convertDuration(counterTerm.start.Elapsed-holdTerm.start.Elapsed) &&
		hold.provisional.minimum > counter.provisional.minimum && hold.deadline > counter.deadline
}

func readKeyRecord(rows RowReader, key []byte) record {
	return readRecord(rows, appendRecordKey(nil, key, order.HashKey(key)))
}
