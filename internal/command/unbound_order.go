package command

import (
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// The result of an unbound refund depends on whether its key or its counter ends first. This file orders the two in
// the sweep while one has a provisional deadline, as release 482090b did (rule T10). Bound refunds need no order.

// maxRefundSearchRows bounds the rows of the expiry index that one call of findRefunded examines, and the keys that findEndedCounters visits.
const maxRefundSearchRows = 1 << 16

// endedCounters is a set of keys that the sweep is about to end. The zero value is empty.
type endedCounters struct {
	records        map[string]rowformat.Record
	slots          map[uint16]bool
	latestDeadline order.Milliseconds
}

func (c *endedCounters) addCounter(key []byte, stored rowformat.Record) {
	if c.records == nil {
		c.records, c.slots = map[string]rowformat.Record{}, map[uint16]bool{}
	}
	c.records[string(key)] = rowformat.Record{Deadline: stored.Deadline, Provisional: stored.Provisional}
	c.slots[slotmap.GetSlot(key)], c.latestDeadline = true, max(c.latestDeadline, stored.Deadline)
}

// findRefunded maps counters to the keys with a possibly earlier deadline that refund them, among the rows of index before to.
// A key that shares a start with its counter is exempt: one proposal settles both, which the key would otherwise block.
func (c *endedCounters) findRefunded(rows RowReader, index rowformat.RowScanner, to []byte) (earlierHolds map[string][]string, isComplete bool) {
	if len(c.records) == 0 {
		return nil, true
	}
	from, _ := getProvisionalRange()
	earlierHolds, rowCount := map[string][]string{}, 0
	index.Scan(from, to, func(indexKey, _ []byte) bool {
		if recordKey := indexKey[rowformat.ExpiryPrefixBytes:]; recordKey[0] == rowformat.RowRecord && c.slots[rowformat.DecodeSlot(recordKey)] {
			stored, hold := readRecord(rows, recordKey), string(rowformat.GetClientKey(recordKey))
			for _, refund := range slices.DeleteFunc(stored.Refunds, rowformat.StoredRefund.IsBound) {
				if counter := c.records[string(refund.Counter)]; stored.GetLowestDeadline() <= counter.Deadline && !sharesStart(stored.Provisional, counter.Provisional) {
					earlierHolds[string(refund.Counter)] = append(earlierHolds[string(refund.Counter)], hold)
				}
			}
		}
		rowCount++
		return rowCount <= maxRefundSearchRows
	})
	return earlierHolds, rowCount <= maxRefundSearchRows
}

func sharesStart(p, other rowformat.ProvisionalDeadline) bool {
	return slices.ContainsFunc(p.Terms, func(term rowformat.DeadlineTerm) bool {
		return slices.ContainsFunc(other.Terms, func(t rowformat.DeadlineTerm) bool { return t.Start == term.Start })
	})
}

// omitRefundedCounters removes from the expired recordKeys each counter that a provisional key may precede, since its
// tombstone would prevent that key's settlement (rule T6). A counter with refunds of its own does not wait.
// It also removes each key with a later, final deadline whose refund would expire such a counter, or another such key.
func omitRefundedCounters(rows RowReader, index rowformat.RowScanner, recordKeys [][]byte) [][]byte {
	from, to := getProvisionalRange()
	if len(recordKeys) == 0 || rowformat.FindFirstRow(index, from, to) == nil {
		return recordKeys
	}
	counters, holdsByCounter := findEndedCounters(rows, recordKeys)
	earlierHolds, _ := counters.findRefunded(rows, index, to)
	isOmitted := map[string]bool{}
	for counter := range earlierHolds {
		isOmitted[counter] = true
	}
	for queue := slices.Sorted(maps.Keys(isOmitted)); len(queue) > 0; queue = queue[1:] {
		for _, hold := range holdsByCounter[queue[0]] {
			if !isOmitted[hold] {
				isOmitted[hold], queue = true, append(queue, hold)
			}
		}
	}
	return slices.DeleteFunc(recordKeys, func(recordKey []byte) bool { return isOmitted[string(rowformat.GetClientKey(recordKey))] })
}

// findEndedCounters returns the keys without refunds that a sweep of recordKeys would expire, directly or by a chain of
// refunds. holdsByCounter maps each key of such a chain to the keys with a later, final deadline that refund it.
func findEndedCounters(rows RowReader, recordKeys [][]byte) (counters endedCounters, holdsByCounter map[string][]string) {
	holdsByCounter = map[string][]string{}
	queue, isVisited := make([]string, 0, len(recordKeys)), map[string]bool{}
	for _, recordKey := range recordKeys {
		queue = append(queue, string(rowformat.GetClientKey(recordKey)))
	}
	for ; len(queue) > 0 && len(isVisited) < maxRefundSearchRows; queue = queue[1:] {
		key := queue[0]
		if isVisited[key] {
			continue
		}
		isVisited[key] = true
		stored := readKeyRecord(rows, []byte(key))
		if stored.HasValue && len(stored.Refunds) == 0 {
			counters.addCounter([]byte(key), stored)
		}
		for _, refund := range slices.DeleteFunc(stored.Refunds, rowformat.StoredRefund.IsBound) {
			if counter := readKeyRecord(rows, refund.Counter); counter.IsExpired(stored.Deadline) && !stored.IsProvisional() {
				counterKey := string(refund.Counter)
				holdsByCounter[counterKey], queue = append(holdsByCounter[counterKey], key), append(queue, counterKey)
			}
		}
	}
	return counters, holdsByCounter
}

// buildElapsedSettlements settles the groups in ages. A group waits while a key with a possibly earlier deadline refunds one of
// its elapsed counters, or while that is unknown: a tombstone at that counter's lowest deadline would not drop the refund (rule T6).
// If all such keys are certainly later, it is settled with them at the latest, since their refunds would otherwise end with the counter.
func buildElapsedSettlements(rows RowReader, index rowformat.RowScanner, groups []provisionalGroup, ages map[provisionalGroupID]order.Milliseconds) []Operation {
	groups = slices.DeleteFunc(groups, func(group provisionalGroup) bool {
		_, isDue := ages[group.provisionalGroupID]
		return !isDue
	})
	elapsed := findElapsedKeys(rows, groups, ages)
	earlierHolds, isComplete := elapsed.findRefunded(rows, index, rowformat.AppendExpiryKey(nil, elapsed.latestDeadline+1, []byte{rowformat.RowRecord}))
	if !isComplete {
		return nil
	}
	var operations []Operation
	var waitingGroups []provisionalGroup
	settled := map[string]rowformat.Record{}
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
		return slices.ContainsFunc(earlierHolds[string(key)], mayPrecede) || len(readKeyRecord(rows, key).Refunds) > 0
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
func findElapsedKeys(rows RowReader, groups []provisionalGroup, ages map[provisionalGroupID]order.Milliseconds) (elapsed endedCounters) {
	for _, group := range groups {
		age := ages[group.provisionalGroupID]
		for _, key := range group.keys {
			stored := readKeyRecord(rows, key)
			if slices.ContainsFunc(stored.Provisional.Terms, func(t rowformat.DeadlineTerm) bool { return t.Start == group.start && t.Duration < age }) {
				elapsed.addCounter(key, stored)
			}
		}
	}
	return elapsed
}

// isCertainlyLater reports whether one process's monotonic clock, and both ends of the interval, date hold after counter.
func isCertainlyLater(hold, counter rowformat.Record) bool {
	if len(hold.Provisional.Terms) != 1 || len(counter.Provisional.Terms) != 1 {
		return false
	}
	holdTerm, counterTerm := hold.Provisional.Terms[0], counter.Provisional.Terms[0]
	return holdTerm.Start.Process == counterTerm.Start.Process &&
		holdTerm.Duration-counterTerm.Duration > order.ConvertDuration(counterTerm.Start.Elapsed-holdTerm.Start.Elapsed) &&
		hold.Provisional.Minimum > counter.Provisional.Minimum && hold.Deadline > counter.Deadline
}
