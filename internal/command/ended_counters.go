package command

import (
	"maps"
	"slices"
)

// maxRefundSearchRows bounds the rows of the expiry index that one call of findRefunded examines, and the keys that findEndedCounters visits.
const maxRefundSearchRows = 1 << 16

// endedCounters is a set of keys that the sweep is about to end. The zero value is empty.
type endedCounters struct {
	records        map[string]record
	slots          map[uint16]bool
	latestDeadline milliseconds
}

func (c *endedCounters) addCounter(key []byte, stored record) {
	if c.records == nil {
		c.records, c.slots = map[string]record{}, map[uint16]bool{}
	}
	c.records[string(key)] = record{deadline: stored.deadline, provisional: stored.provisional}
	c.slots[GetSlot(key)], c.latestDeadline = true, max(c.latestDeadline, stored.deadline)
}

// findRefunded maps counters to the keys with a possibly earlier deadline that refund them, among the rows of index before to.
// A key that shares a start with its counter is exempt: one proposal settles both, which the key would otherwise block.
func (c *endedCounters) findRefunded(rows RowReader, index RowScanner, to []byte) (earlierHolds map[string][]string, isComplete bool) {
	if len(c.records) == 0 {
		return nil, true
	}
	from, _ := getProvisionalRange()
	earlierHolds, rowCount := map[string][]string{}, 0
	index.Scan(from, to, func(indexKey, _ []byte) bool {
		if recordKey := indexKey[expiryPrefixBytes:]; recordKey[0] == rowRecord && c.slots[decodeSlot(recordKey)] {
			stored, hold := readRecord(rows, recordKey), string(getClientKey(recordKey))
			for _, refund := range stored.refunds {
				if counter := c.records[string(refund.counter)]; stored.getLowestDeadline() <= counter.deadline && !stored.provisional.sharesStart(counter.provisional) {
					earlierHolds[string(refund.counter)] = append(earlierHolds[string(refund.counter)], hold)
				}
			}
		}
		rowCount++
		return rowCount <= maxRefundSearchRows
	})
	return earlierHolds, rowCount <= maxRefundSearchRows
}

func (p provisionalDeadline) sharesStart(other provisionalDeadline) bool {
	return slices.ContainsFunc(p.terms, func(term deadlineTerm) bool {
		return slices.ContainsFunc(other.terms, func(t deadlineTerm) bool { return t.start == term.start })
	})
}

// omitRefundedCounters removes from the expired recordKeys each counter that a provisional key may precede, since its
// tombstone would prevent that key's settlement (rule T6). A counter with refunds of its own does not wait.
// It also removes each key with a later, final deadline whose refund would expire such a counter, or another such key.
func omitRefundedCounters(rows RowReader, index RowScanner, recordKeys [][]byte) [][]byte {
	from, to := getProvisionalRange()
	if len(recordKeys) == 0 || findFirstRow(index, from, to) == nil {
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
	return slices.DeleteFunc(recordKeys, func(recordKey []byte) bool { return isOmitted[string(getClientKey(recordKey))] })
}

// findEndedCounters returns the keys without refunds that a sweep of recordKeys would expire, directly or by a chain of
// refunds. holdsByCounter maps each key of such a chain to the keys with a later, final deadline that refund it.
func findEndedCounters(rows RowReader, recordKeys [][]byte) (counters endedCounters, holdsByCounter map[string][]string) {
	holdsByCounter = map[string][]string{}
	queue, isVisited := make([]string, 0, len(recordKeys)), map[string]bool{}
	for _, recordKey := range recordKeys {
		queue = append(queue, string(getClientKey(recordKey)))
	}
	for ; len(queue) > 0 && len(isVisited) < maxRefundSearchRows; queue = queue[1:] {
		key := queue[0]
		if isVisited[key] {
			continue
		}
		isVisited[key] = true
		stored := readKeyRecord(rows, []byte(key))
		if stored.hasValue && len(stored.refunds) == 0 {
			counters.addCounter([]byte(key), stored)
		}
		for _, refund := range stored.refunds {
			if counter := readKeyRecord(rows, refund.counter); counter.isExpired(stored.deadline) && !stored.isProvisional() {
				counterKey := string(refund.counter)
				holdsByCounter[counterKey], queue = append(holdsByCounter[counterKey], key), append(queue, counterKey)
			}
		}
	}
	return counters, holdsByCounter
}
