package command

import (
	"slices"
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// provisionalIndexTime replaces the deadline in a second row of the expiry index, which each provisional deadline has.
const provisionalIndexTime order.Milliseconds = 0

// getProvisional describes the deadline that the instruction's expiry option sets at now.
func getProvisional(i *registry.Instruction, now interval) rowformat.ProvisionalDeadline {
	if now.uptime.Process == 0 || i.HasOption(registry.OptionAbsolute) {
		return rowformat.ProvisionalDeadline{}
	}
	return rowformat.ProvisionalDeadline{Terms: []rowformat.DeadlineTerm{{Start: now.uptime, Duration: i.Expiry}}, Minimum: i.GetDeadline(now.earliest, now.unixOffset)}
}

// extendProvisional keeps the entry from being settled before another deadline, which other describes.
func (e *entry) extendProvisional(deadline order.Milliseconds, other rowformat.ProvisionalDeadline) {
	if !e.IsProvisional() {
		return
	}
	p := &e.Provisional
	for _, term := range other.Terms {
		deadline = other.Minimum
		if index := slices.IndexFunc(p.Terms, func(t rowformat.DeadlineTerm) bool { return t.Start.Process == term.Start.Process }); index < 0 {
			p.Terms = append(p.Terms, term)
		} else if kept := &p.Terms[index]; term.Duration-kept.Duration >= order.ConvertDuration(kept.Start.Elapsed-term.Start.Elapsed) {
			*kept = term
		}
	}
	p.Minimum, e.isDirty = max(p.Minimum, deadline), true
}

// updateProvisionalRow adds or removes the index row of the entry's provisional deadline.
func (x *executor) updateProvisionalRow(e *entry) {
	if e.IsProvisional() == e.wasProvisional {
		return
	}
	if x.expiryKey = rowformat.AppendExpiryKey(x.expiryKey[:0], provisionalIndexTime, e.row.Key); e.wasProvisional {
		x.state.Delete(x.expiryKey)
	} else {
		x.state.Set(x.expiryKey, rowformat.ExpiryRowValue)
	}
}

// runSettle has no effect on a deadline that was replaced since the sweep read it. It invalidates no WATCH.
func (x *executor) runSettle(i *registry.Instruction) {
	e := x.loadOnlyEntry(i)
	x.reply.WriteConstant(resp.OK)
	p, start := &e.Provisional, order.Uptime{Process: uint64(i.Amount), Elapsed: time.Duration(i.LowerBound)}
	index := slices.IndexFunc(p.Terms, func(t rowformat.DeadlineTerm) bool { return t.Start == start })
	switch {
	case index < 0:
		return
	case !i.HasOption(registry.OptionIfEarlier):
		p.Minimum = max(order.Milliseconds(i.UpperBound)+p.Terms[index].Duration, p.Minimum)
	case p.Terms[index].Duration >= order.Milliseconds(i.UpperBound):
		return
	}
	if p.Terms, e.isDirty = slices.Delete(p.Terms, index, index+1), true; len(p.Terms) == 0 {
		x.setDeadline(e, min(p.Minimum, e.Deadline))
	}
}

// CollectProvisional returns proposals that settle the provisional deadlines of whole slots, until limit is reached.
// The keys that one write set share a proposal, so they still expire together. boundTime returns a time that is not
// before the given past instant, or zero if it has no close bound. Proposing one twice is safe.
func CollectProvisional(rows RowReader, boundTime func(order.Uptime) order.Timestamp, limit int) (operations []Operation) {
	groups, _ := groupProvisional(rows, rows, nil, limit)
	for _, group := range groups {
		if bound := order.ConvertTimestamp(boundTime(group.start)); bound != 0 {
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
	minDuration order.Milliseconds
}

func (g provisionalGroup) buildSettlement(condition registry.Option, upperBound order.Milliseconds, counters []order.KeyHash) Operation {
	settle := program{isTransaction: true}
	for _, key := range g.keys {
		settle.instructions = append(settle.instructions, registry.Instruction{
			Opcode: registry.OpcodeSettle, Options: registry.OptionAmount | registry.OptionLowerBound | registry.OptionUpperBound | condition, Words: [][]byte{key},
			Amount: int64(g.start.Process), LowerBound: int64(g.start.Elapsed), UpperBound: int64(upperBound),
		})
	}
	return settle.buildOperation(KindWrite, g.slot, append(settle.hashClientKeys(), counters...))
}

// getProvisionalRange returns the range of the expiry index that lists provisional deadlines. All deadlines follow it.
func getProvisionalRange() (from, to []byte) {
	return rowformat.AppendExpiryKey(nil, provisionalIndexTime, []byte{rowformat.RowRecord}), rowformat.AppendExpiryKey(nil, provisionalIndexTime+1, []byte{rowformat.RowRecord})
}

// groupProvisional scans index from cursor, unless that is nil. nextCursor is the first row that it left, or nil.
func groupProvisional(rows RowReader, index rowformat.RowScanner, cursor []byte, limit int) (groups []provisionalGroup, nextCursor []byte) {
	var recordKeys [][]byte
	from, to := getProvisionalRange()
	if cursor != nil {
		from = cursor
	}
	index.Scan(from, to, func(expiryKey, _ []byte) bool {
		recordKey := expiryKey[rowformat.ExpiryPrefixBytes:]
		if count := len(recordKeys); count >= limit && rowformat.DecodeSlot(recordKey) != rowformat.DecodeSlot(recordKeys[count-1]) {
			nextCursor = slices.Clone(expiryKey)
			return false
		}
		recordKeys = append(recordKeys, slices.Clone(recordKey))
		return true
	})
	indexes := map[provisionalGroupID]int{}
	for _, recordKey := range omitPausedSlots(rows, recordKeys) { // A settlement also expires its keys.
		for _, term := range readRecord(rows, recordKey).Provisional.Terms {
			id := provisionalGroupID{rowformat.DecodeSlot(recordKey), term.Start}
			if _, exists := indexes[id]; !exists {
				indexes[id], groups = len(groups), append(groups, provisionalGroup{provisionalGroupID: id, minDuration: term.Duration})
			}
			group := &groups[indexes[id]]
			group.keys, group.minDuration = append(group.keys, recordKey[rowformat.RecordPrefixBytes:]), min(group.minDuration, term.Duration)
		}
	}
	return groups, nextCursor
}
