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

// CollectProvisional returns proposals that settle up to limit provisional deadlines. boundTime returns a time that
// is not before the given past instant, or zero if it has no close bound. Proposing one twice is safe.
func CollectProvisional(rows RowReader, boundTime func(order.Uptime) order.Timestamp, limit int) (operations []Operation) {
	var instructions []instruction
	for _, recordKey := range scanExpiryIndex(rows, rowRecord, provisionalIndexTime, provisionalIndexTime+1, limit) {
		var stored record
		if encoded, isStored := rows.Get(recordKey); !isStored || stored.decodeRecord(encoded) != nil {
			continue
		}
		start := stored.provisional.start
		if bound := boundTime(start); bound != 0 {
			instructions = append(instructions, instruction{
				opcode: opcodeSettle, options: optionAmount | optionLowerBound | optionUpperBound, words: [][]byte{recordKey[recordPrefixBytes:]},
				amount: int64(start.Process), lowerBound: int64(start.Elapsed), upperBound: int64(convertTimestamp(bound)),
			})
		}
	}
	for batch := range slices.Chunk(instructions, maxSweepRows) {
		settle := program{isTransaction: true, instructions: batch}
		operations = append(operations, settle.buildOperation(KindWrite, GetSlot(batch[0].words[0]), settle.hashClientKeys()))
	}
	return operations
}
