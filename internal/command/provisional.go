package command

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// provisionalIndexTime replaces the deadline in a second row of the expiry index, which each provisional deadline has.
const provisionalIndexTime milliseconds = 0

// provisionalDeadline describes a relative deadline that was set from an open interval, and may be late by its
// width. Once the interval has closed, the sweep settles it.
type provisionalDeadline struct {
	// The true deadline is the latest of minimum and the ends of terms, which has one element for each process at most.
	// It is never after the record's deadline. Without terms that deadline is final.
	terms   []deadlineTerm
	minimum milliseconds
}

// deadlineTerm ends at duration after start.
type deadlineTerm struct {
	start    order.Uptime
	duration milliseconds
}

func serializeUptime(c *codec.Coder, uptime *order.Uptime) {
	if codec.Unsigned(c, &uptime.Process); uptime.Process != 0 {
		codec.Signed(c, &uptime.Elapsed, 0)
	}
}

// serializeProvisional serializes the zero value, which means that the deadline is final, in one byte.
func serializeProvisional(c *codec.Coder, p *provisionalDeadline) {
	termCount := codec.Length(c, len(p.terms))
	if termCount == 0 {
		return
	}
	if c.IsDecoding() { // codec.Slice would move the Coder to the heap, once for each record.
		p.terms = make([]deadlineTerm, termCount)
	}
	for index := range p.terms {
		serializeUptime(c, &p.terms[index].start)
		codec.Signed(c, &p.terms[index].duration, 0)
	}
	codec.Signed(c, &p.minimum, 0)
}

func (r *record) isProvisional() bool { return len(r.provisional.terms) > 0 }

// getReportedDeadline returns the deadline that this node would settle, or else the lowest that any could.
func (r *record) getReportedDeadline(now interval) milliseconds {
	if !r.isProvisional() {
		return r.deadline
	}
	reported := r.provisional.minimum
	if now.boundTime != nil {
		for _, term := range r.provisional.terms {
			reported = max(reported, convertTimestamp(now.boundTime(term.start))+term.duration)
		}
	}
	return min(reported, r.deadline)
}

// getProvisional describes the deadline that the instruction's expiry option sets at now.
func (i *instruction) getProvisional(now interval) provisionalDeadline {
	if now.uptime.Process == 0 || i.hasOption(optionAbsolute) {
		return provisionalDeadline{}
	}
	return provisionalDeadline{terms: []deadlineTerm{{now.uptime, i.expiry}}, minimum: i.getDeadline(now.earliest, now.unixOffset)}
}

// extendProvisional keeps the entry from being settled before another deadline, which other describes.
func (e *entry) extendProvisional(deadline milliseconds, other provisionalDeadline) {
	if !e.isProvisional() {
		return
	}
	p := &e.provisional
	for _, term := range other.terms {
		deadline = other.minimum
		if index := slices.IndexFunc(p.terms, func(t deadlineTerm) bool { return t.start.Process == term.start.Process }); index < 0 {
			p.terms = append(p.terms, term)
		} else if kept := &p.terms[index]; term.duration-kept.duration >= convertDuration(kept.start.Elapsed-term.start.Elapsed) {
			*kept = term
		}
	}
	p.minimum, e.isDirty = max(p.minimum, deadline), true
}

// AdvanceProvisionalStarts returns the row with each start of a provisional deadline later by its age, and each duration
// shorter by as much. A cluster that has no reading of the start's process then counts only the rest of the duration (rule T6).
// It returns any other row, and a malformed one, unchanged.
func (r Row) AdvanceProvisionalStarts(measureAge func(order.Uptime) time.Duration) Row {
	var stored record
	if !r.hasRecordFlag(recordHasDeadline) || stored.decodeRecord(r.Value) != nil || !stored.isProvisional() {
		return r
	}
	for index := range stored.provisional.terms {
		// The starts of different writes keep their fractions of a millisecond, and so their separate settlements.
		term := &stored.provisional.terms[index]
		age := measureAge(term.start).Truncate(time.Millisecond)
		term.start.Elapsed += age
		term.duration -= convertDuration(age - age/maxDriftDivisor)
	}
	return Row{StorageKey: r.StorageKey, Value: stored.appendTo(nil)}
}

// updateProvisionalRow adds or removes the index row of the entry's provisional deadline.
func (x *executor) updateProvisionalRow(e *entry) {
	if e.isProvisional() == e.wasProvisional {
		return
	}
	if x.expiryKey = appendExpiryKey(x.expiryKey[:0], provisionalIndexTime, e.row.Key); e.wasProvisional {
		x.state.Delete(x.expiryKey)
	} else {
		x.state.Set(x.expiryKey, expiryRowValue)
	}
}

// runSettle has no effect on a deadline that was replaced since the sweep read it. It invalidates no WATCH.
func (x *executor) runSettle(i *instruction, e *entry) {
	x.reply.writeConstant(replyOK)
	p, start := &e.provisional, order.Uptime{Process: uint64(i.amount), Elapsed: time.Duration(i.lowerBound)}
	index := slices.IndexFunc(p.terms, func(t deadlineTerm) bool { return t.start == start })
	switch {
	case index < 0:
		return
	case !i.hasOption(optionIfEarlier):
		p.minimum = max(milliseconds(i.upperBound)+p.terms[index].duration, p.minimum)
	case p.terms[index].duration >= milliseconds(i.upperBound):
		return
	}
	if p.terms, e.isDirty = slices.Delete(p.terms, index, index+1), true; len(p.terms) == 0 {
		x.setDeadline(e, min(p.minimum, e.deadline))
	}
}

// CollectProvisional returns proposals that settle the provisional deadlines of whole slots, until limit is reached.
// The keys that one write set share a proposal, so they still expire together. boundTime returns a time that is not
// before the given past instant, or zero if it has no close bound. Proposing one twice is safe.
func CollectProvisional(rows RowReader, boundTime func(order.Uptime) order.Timestamp, limit int) (operations []Operation) {
	groups, _ := groupProvisional(rows, rows, nil, limit)
	for _, group := range groups {
		if bound := convertTimestamp(boundTime(group.start)); bound != 0 {
			operations = append(operations, group.buildSettlement(0, bound, nil))
		}
	}
	return operations
}

type provisionalGroupID struct {
	slot  uint16
	start order.Uptime
}

type provisionalGroup struct {
	provisionalGroupID
	keys        [][]byte
	minDuration milliseconds
}

func (g provisionalGroup) buildSettlement(condition option, upperBound milliseconds, counters []order.KeyHash) Operation {
	settle := program{isTransaction: true}
	for _, key := range g.keys {
		settle.instructions = append(settle.instructions, instruction{
			opcode: opcodeSettle, options: optionAmount | optionLowerBound | optionUpperBound | condition, words: [][]byte{key},
			amount: int64(g.start.Process), lowerBound: int64(g.start.Elapsed), upperBound: int64(upperBound),
		})
	}
	return settle.buildOperation(KindWrite, g.slot, append(settle.hashClientKeys(), counters...))
}

// getProvisionalRange returns the range of the expiry index that lists provisional deadlines. All deadlines follow it.
func getProvisionalRange() (from, to []byte) {
	return appendExpiryKey(nil, provisionalIndexTime, []byte{rowRecord}), appendExpiryKey(nil, provisionalIndexTime+1, []byte{rowRecord})
}

// groupProvisional scans index from cursor, unless that is nil. nextCursor is the first row that it left, or nil.
func groupProvisional(rows RowReader, index RowScanner, cursor []byte, limit int) (groups []provisionalGroup, nextCursor []byte) {
	var recordKeys [][]byte
	from, to := getProvisionalRange()
	if cursor != nil {
		from = cursor
	}
	index.Scan(from, to, func(expiryKey, _ []byte) bool {
		recordKey := expiryKey[expiryPrefixBytes:]
		if count := len(recordKeys); count >= limit && decodeSlot(recordKey) != decodeSlot(recordKeys[count-1]) {
			nextCursor = slices.Clone(expiryKey)
			return false
		}
		recordKeys = append(recordKeys, slices.Clone(recordKey))
		return true
	})
	indexes := map[provisionalGroupID]int{}
	for _, recordKey := range recordKeys {
		for _, term := range readRecord(rows, recordKey).provisional.terms {
			id := provisionalGroupID{decodeSlot(recordKey), term.start}
			if _, exists := indexes[id]; !exists {
				indexes[id], groups = len(groups), append(groups, provisionalGroup{provisionalGroupID: id, minDuration: term.duration})
			}
			group := &groups[indexes[id]]
			group.keys, group.minDuration = append(group.keys, recordKey[recordPrefixBytes:]), min(group.minDuration, term.duration)
		}
	}
	return groups, nextCursor
}
