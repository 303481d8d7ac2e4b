package command

import (
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// AddJumpTime returns a compiled payload unchanged, unless it is a RESOLVE. That gets jumpTime
// as its upper bound: the proposer's lower end at its start, or after its last forward jump.
func AddJumpTime(payload []byte, jumpTime order.Timestamp) []byte {
	if !HasTokenFlag(payload) || hasKeyTable(payload) {
		return payload
	}
	var header program
	header.serializeHeader(codec.NewDecoder(payload))
	var opcodeHeader uint8
	if codec.Unsigned(codec.NewDecoder(header.instructionBytes), &opcodeHeader); header.isTransaction || decodeOpcode(opcodeHeader) != registry.OpcodeResolve {
		return payload
	}
	decoded := new(program)
	if decoded.decodePayload(payload) != nil { // Execution reports the error.
		return payload
	}
	i := &decoded.instructions[0]
	i.Options, i.UpperBound = i.Options|registry.OptionUpperBound, int64(order.ConvertTimestamp(jumpTime))
	return decoded.encodePayload()
}

// mayJumpHideRecord reports whether the write of a RESOLVE may precede a jump of the time, which makes every horizon look
// older, and is as old as the retention of the last expired token. slotExpiry is that of the slot's horizon.
// It is false for each age below token_retention, unless that was raised.
func (x *executor) mayJumpHideRecord(ageSeconds int64, slotExpiry rowformat.LastExpiry) bool {
	i, age := &x.program.instructions[0], order.Milliseconds(ageSeconds*1000)
	if !i.HasOption(registry.OptionUpperBound) || x.now.earliest-age-order.ConvertDuration(rowformat.AgeMargin) > order.Milliseconds(i.UpperBound) {
		return false
	}
	record := x.getBoundRecord()
	last := slotExpiry.Merge(record.DroppedExpiry)
	if record.SwitchPosition.IsBefore(x.position) {
		last = last.Merge(record.NextExpiry)
	}
	// A restore can mark a record as expired above every horizon. No replica has discarded a record above the discard bound.
	if expired, isStored := x.getTokenRow(&x.program.compactTokenRow); isStored && expired.IsExpired && int64(expired.CreatedAt) > x.getTokenBound().GetDiscardBound().CreatedAt {
		last = last.Merge(expired.GetExpiry())
	}
	return last.Retention != 0 && age >= last.Retention
}
