package command

import "slices"

// maxRefundSearchRows bounds the rows of the expiry index that one call of findRefunded examines.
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

// findRefunded returns the counters that a key with a possibly earlier deadline refunds, among the rows of index before to.
// A key that shares a start with its counter is exempt: one proposal settles both, which the key would otherwise block.
func (c *endedCounters) findRefunded(rows RowReader, index RowScanner, to []byte) (isRefunded map[string]bool, isComplete bool) {
	if len(c.records) == 0 {
		return nil, true
	}
	from, _ := getProvisionalRange()
	isRefunded, rowCount := map[string]bool{}, 0
	index.Scan(from, to, func(indexKey, _ []byte) bool {
		if recordKey := indexKey[expiryPrefixBytes:]; recordKey[0] == rowRecord && c.slots[decodeSlot(recordKey)] {
			stored := readRecord(rows, recordKey)
			for _, refund := range stored.refunds {
				if counter := c.records[string(refund.counter)]; stored.getLowestDeadline() <= counter.deadline && !stored.provisional.sharesStart(counter.provisional) {
					isRefunded[string(refund.counter)] = true
				}
			}
		}
		rowCount++
		return rowCount <= maxRefundSearchRows
	})
	return isRefunded, rowCount <= maxRefundSearchRows
}

func (p provisionalDeadline) sharesStart(other provisionalDeadline) bool {
	return slices.ContainsFunc(p.terms, func(term deadlineTerm) bool {
		return slices.ContainsFunc(other.terms, func(t deadlineTerm) bool { return t.start == term.start })
	})
}

// omitRefundedCounters removes from the expired recordKeys each counter that a provisional key may precede, since its
// tombstone would prevent that key's settlement (rule T6). A counter with refunds of its own does not wait.
// It also removes each key with a later, final deadline whose refund would expire such a counter.
func omitRefundedCounters(rows RowReader, index RowScanner, recordKeys [][]byte) [][]byte {
	from, to := getProvisionalRange()
	if len(recordKeys) == 0 || findFirstRow(index, from, to) == nil {
		return recordKeys
	}
	var counters endedCounters
	countersByRecord := map[string][][]byte{}
	for _, recordKey := range recordKeys {
		addCounter := func(key []byte, counter record) {
			if counter.hasValue && len(counter.refunds) == 0 {
				counters.addCounter(key, counter)
				countersByRecord[string(recordKey)] = append(countersByRecord[string(recordKey)], key)
			}
		}
		stored := readRecord(rows, recordKey)
		addCounter(getClientKey(recordKey), stored)
		for _, refund := range stored.refunds {
			if counter := readKeyRecord(rows, refund.counter); counter.isExpired(stored.deadline) && !stored.isProvisional() {
				addCounter(refund.counter, counter)
			}
		}
	}
	isRefunded, _ := counters.findRefunded(rows, index, to)
	return slices.DeleteFunc(recordKeys, func(recordKey []byte) bool {
		return slices.ContainsFunc(countersByRecord[string(recordKey)], func(key []byte) bool { return isRefunded[string(key)] })
	})
}
