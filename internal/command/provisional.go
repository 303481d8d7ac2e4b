package command

import (
	"slices"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/order"
)

// provisionalIndexTime replaces the deadline in a second row of the expiry index, which each provisional deadline has.
const provisionalIndexTime milliseconds = 0

// provisionalDeadline describes a relative deadline that was set from an open interval, and may be late by its
// width. Once the interval has closed, the sweep settles it.
type provisionalDeadline struct {
	// The deadline is duration after start.
	start    order.Uptime
	duration milliseconds
	// minimum is what replies report. The settled deadline is not before it.
	minimum milliseconds
}

func codeUptime(c *codec.Coder, uptime *order.Uptime) {
	if codec.Unsigned(c, &uptime.Process); uptime.Process != 0 {
		codec.Signed(c, &uptime.Elapsed, 0)
	}
}

// codeProvisional codes the zero value, which means that the deadline is final, in one byte.
func codeProvisional(c *codec.Coder, p *provisionalDeadline) {
	if codeUptime(c, &p.start); p.start.Process != 0 {
		codec.Signed(c, &p.duration, 0)
		codec.Signed(c, &p.minimum, 0)
	}
}

func (r *record) isProvisional() bool { return r.provisional.start.Process != 0 }

// getProvisional describes the deadline that the instruction's expiry option sets at now.
func (i *instruction) getProvisional(now interval) provisionalDeadline {
	if now.uptime.Process == 0 || i.hasOption(optionAbsolute) {
		return provisionalDeadline{}
	}
	return provisionalDeadline{start: now.uptime, duration: i.expiry, minimum: i.getDeadline(now.earliest)}
}

// extendProvisional keeps the entry from being settled before another deadline, which other describes.
func (e *entry) extendProvisional(deadline milliseconds, other provisionalDeadline) {
	if !e.isProvisional() {
		return
	}
	p := &e.provisional
	if other.start.Process == p.start.Process {
		p.duration = max(p.duration, other.duration+convertDuration(other.start.Elapsed-p.start.Elapsed))
		deadline = other.minimum
	}
	p.minimum, e.isDirty = max(p.minimum, deadline), true
}

// updateProvisionalRow adds or removes the index row of the entry's provisional deadline.
func (x *executor) updateProvisionalRow(e *entry) {
	if e.isProvisional() == e.wasProvisional {
		return
	}
	if x.expiryKey = appendExpiryKey(x.expiryKey[:0], provisionalIndexTime, e.storageKey); e.wasProvisional {
		x.state.Delete(x.expiryKey)
	} else {
		x.state.Set(x.expiryKey, slices.Clone(expiryRowValue))
	}
}

// runSettle has no effect on a deadline that was replaced since the sweep read it. It invalidates no WATCH.
func (x *executor) runSettle(i *instruction, e *entry) {
	if p := e.provisional; e.isProvisional() && int64(p.start.Process) == i.amount && int64(p.start.Elapsed) == i.lowerBound {
		x.setDeadline(e, min(max(milliseconds(i.upperBound)+p.duration, p.minimum), e.deadline))
	}
	x.reply.writeConstant(replyOK)
}

// CollectProvisional returns proposals that settle the provisional deadlines of whole slots, until limit is reached.
// The keys that one write set share a proposal, so they still expire together. boundTime returns a time that is not
// before the given past instant, or zero if it has no close bound. Proposing one twice is safe.
func CollectProvisional(rows RowReader, boundTime func(order.Uptime) order.Timestamp, limit int) (operations []Operation) {
	for _, group := range groupProvisional(rows, limit) {
		bound := convertTimestamp(boundTime(group.start))
		if bound == 0 {
			continue
		}
		settle := program{isTransaction: true}
		for _, key := range group.keys {
			settle.instructions = append(settle.instructions, instruction{
				opcode: opcodeSettle, options: optionAmount | optionLowerBound | optionUpperBound, words: [][]byte{key},
				amount: int64(group.start.Process), lowerBound: int64(group.start.Elapsed), upperBound: int64(bound),
			})
		}
		operations = append(operations, settle.buildOperation(KindWrite, group.slot, settle.hashClientKeys()))
	}
	return operations
}

type provisionalGroupID struct {
	slot  uint16
	start order.Uptime
}

type provisionalGroup struct {
	provisionalGroupID
	keys [][]byte
}

func groupProvisional(rows RowReader, limit int) (groups []provisionalGroup) {
	var recordKeys [][]byte
	from, to := appendExpiryKey(nil, provisionalIndexTime, []byte{rowRecord}), appendExpiryKey(nil, provisionalIndexTime+1, []byte{rowRecord})
	rows.Scan(from, to, func(expiryKey, _ []byte) bool {
		recordKey := expiryKey[expiryPrefixBytes:]
		if count := len(recordKeys); count >= limit && decodeSlot(recordKey) != decodeSlot(recordKeys[count-1]) {
			return false
		}
		recordKeys = append(recordKeys, slices.Clone(recordKey))
		return true
	})
	indexes := map[provisionalGroupID]int{}
	for _, recordKey := range recordKeys {
		var stored record
		if encoded, isStored := rows.Get(recordKey); !isStored || stored.decodeRecord(encoded) != nil || !stored.isProvisional() {
			continue
		}
		id := provisionalGroupID{decodeSlot(recordKey), stored.provisional.start}
		if _, exists := indexes[id]; !exists {
			indexes[id], groups = len(groups), append(groups, provisionalGroup{provisionalGroupID: id})
		}
		groups[indexes[id]].keys = append(groups[indexes[id]].keys, recordKey[recordPrefixBytes:])
	}
	return groups
}
