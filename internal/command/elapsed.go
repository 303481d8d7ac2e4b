package command

import (
	"iter"
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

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
func (s *ElapsedSearch) CollectSettlements(rows RowReader, index rowformat.RowScanner, readMonotonic func() time.Duration, limit int) []Operation {
	if s.cursor == nil {
		s.seenAt, s.previousSeenAt = map[order.Uptime]time.Duration{}, s.seenAt
	}
	var groups []provisionalGroup
	groups, s.cursor = groupProvisional(rows, index, s.cursor, limit)
	now, ages := readMonotonic(), map[provisionalGroupID]order.Milliseconds{}
	for _, group := range groups {
		seenAt, isKnown := s.previousSeenAt[group.start]
		if !isKnown {
			seenAt = now
		}
		s.seenAt[group.start] = seenAt
		if age := order.ConvertDuration(now - seenAt - (now-seenAt)/rowformat.MaxDriftDivisor); age > group.minDuration {
			ages[group.provisionalGroupID] = age
		}
	}
	return buildElapsedSettlements(rows, index, groups, ages)
}

// appendElapsedSettlement appends a proposal that declares the counters of the group, unless evaluateSettlement would refuse it.
func (g provisionalGroup) appendElapsedSettlement(operations []Operation, rows RowReader, age order.Milliseconds) []Operation {
	var counters []order.KeyHash
	readKey := func(key []byte) rowformat.Record { return readKeyRecord(rows, key) }
	readTombstone := func(counter []byte) order.Milliseconds {
		counters = append(counters, order.HashKey(counter))
		return readKey(counter).Tombstone
	}
	if mayDropRefund(slices.Values(g.keys), readKey, readTombstone) {
		return operations
	}
	return append(operations, g.buildSettlement(registry.OptionIfEarlier, age, counters))
}

// evaluateSettlement reports whether the program may run, and replies if not. A settlement by elapsed duration must drop
// no refund: the sweep's rows may be of any age, so a counter can have ended since, and before that duration (rule T6).
func (x *executor) evaluateSettlement() bool {
	if !x.rules.hasClockChecks || len(x.program.instructions) == 0 {
		return true
	}
	if first := &x.program.instructions[0]; first.Opcode != registry.OpcodeSettle || !first.HasOption(registry.OptionIfEarlier) {
		return true
	}
	readTombstone := func(key []byte) order.Milliseconds {
		if counter := x.loadCounter(key, 0); counter != nil {
			return counter.Tombstone
		}
		return 0
	}
	if mayDropRefund(x.program.iterateKeys(), func(key []byte) rowformat.Record { return x.fetchEntry(key).Record }, readTombstone) {
		x.reply.WriteConstant(resp.NullArray)
		return false
	}
	return true
}

// mayDropRefund reports whether a counter's tombstone is at or after the lowest deadline of one of keys, which a settlement
// by its duration gives it. It also returns true if they have over maxDueRefunds refunds. Only keys with unbound refunds count.
func mayDropRefund(keys iter.Seq[[]byte], readKey func(key []byte) rowformat.Record, readTombstone func(counter []byte) order.Milliseconds) bool {
	refundCount := 0
	for key := range keys {
		stored := readKey(key)
		if !slices.ContainsFunc(stored.Refunds, func(r rowformat.StoredRefund) bool { return !r.IsBound() }) {
			continue
		}
		if refundCount += len(stored.Refunds); refundCount > maxDueRefunds {
			return true
		}
		if slices.ContainsFunc(stored.Refunds, func(r rowformat.StoredRefund) bool {
			return !r.IsBound() && readTombstone(r.Counter) >= max(stored.GetLowestDeadline(), 1)
		}) {
			return true
		}
	}
	return false
}

func readKeyRecord(rows RowReader, key []byte) rowformat.Record {
	return readRecord(rows, rowformat.AppendRecordKey(nil, key, order.HashKey(key)))
}
