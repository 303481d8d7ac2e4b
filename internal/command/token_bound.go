package command

import (
	"bytes"
	"cmp"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// tokenBoundKey saves an allocation for each write with a token.
var tokenBoundKey = []byte(rowformat.TokenBoundKey)

// CompileTokenBound returns the proposal that drops every summarized token that is past its deadline at now,
// or false if there is none. Only a simulation has clusterVersion 1, to write the horizons of release 0.4.0.
func CompileTokenBound(clusterVersion formats.Cluster, summaries []rowformat.TokenSummary, now order.Timestamp) (operation Operation, isDue bool) {
	nowMilliseconds := int64(order.ConvertTimestamp(now))
	raise := registry.Instruction{Opcode: registry.OpcodeRaiseTokenBound, Options: registry.OptionAmount}
	var last rowformat.LastExpiry
	for _, s := range summaries {
		if s.MinDeadline < nowMilliseconds {
			horizon := min(s.Latest.CreatedAt+rowformat.AgeMargin.Milliseconds(), nowMilliseconds-s.MinRetention)
			last, isDue = last.Merge(rowformat.LastExpiry{CreatedAt: order.Milliseconds(horizon), Retention: order.Milliseconds(s.MinRetention)}), true
		}
	}
	if !isDue {
		return Operation{}, false
	}
	if raise.Amount = int64(last.CreatedAt); clusterVersion >= 2 { // The proposal's lower end may be ahead of now (rule S11).
		raise.Options, raise.UpperBound = raise.Options|registry.OptionUpperBound, nowMilliseconds
		raise.Options, raise.LowerBound = raise.Options|registry.OptionLowerBound, int64(last.Retention)
	}
	compiled := program{instructions: []registry.Instruction{raise}}
	return compiled.buildOperation(KindWrite, 0, []order.KeyHash{order.GlobalKey}), true
}

// decodedBound is the last row at TokenBoundKey that an executor has decoded. Each write with a token reads that row.
type decodedBound struct {
	encoded []byte
	record  rowformat.BoundRecord
}

// getBoundRecord returns a record that is valid until the next call, and that the caller must not modify.
func (x *executor) getBoundRecord() *rowformat.BoundRecord {
	var encoded []byte
	var isStored bool
	if x.program.tokenBoundRow == nil {
		encoded, isStored = x.state.Get(tokenBoundKey)
	} else {
		encoded, _, isStored = x.getRow(x.program.tokenBoundRow)
	}
	last := &x.lastBound
	if len(encoded) > 0 && bytes.Equal(encoded, last.encoded) {
		return &last.record
	}
	if last.encoded, last.record = last.encoded[:0], (rowformat.BoundRecord{}); isStored {
		decoder := codec.NewDecoder(encoded)
		if rowformat.SerializeBoundRecord(decoder, &last.record); decoder.Finish() == nil {
			last.encoded = append(last.encoded, encoded...)
		}
		x.failure = cmp.Or(x.failure, decoder.Finish())
	}
	return &last.record
}

// getTokenBound returns the bound at the executor's position.
func (x *executor) getTokenBound() rowformat.TokenLifetime {
	record := x.getBoundRecord()
	if record.SwitchPosition.IsBefore(x.position) {
		return record.Next
	}
	return record.Dropped
}

// raiseTokenBound drops the tokens that are past their deadline, by any upper bound of i too, and were created by i.Amount, for the
// proposals that are over order.GlobalDelay later. It does nothing until the previous bound holds, which proposals may still read.
func (x *executor) raiseTokenBound(i *registry.Instruction) {
	record := x.getBoundRecord()
	if x.reply.WriteConstant(resp.OK); x.failure != nil || !record.SwitchPosition.IsBefore(x.position) {
		return
	}
	_, tokenTime := i.GetBounds()
	raised := record.Next.Merge(rowformat.TokenLifetime{CreatedAt: i.Amount, Deadline: min(int64(x.now.earliest), tokenTime)})
	expiry := record.NextExpiry
	if i.HasOption(registry.OptionLowerBound) {
		expiry = expiry.Merge(rowformat.LastExpiry{CreatedAt: order.Milliseconds(i.Amount), Retention: order.Milliseconds(i.LowerBound)})
	}
	encoder := codec.NewEncoder(nil)
	rowformat.SerializeBoundRecord(encoder, &rowformat.BoundRecord{
		Dropped: record.Next, Next: raised, SwitchPosition: x.position.AddGlobalDelay(), DroppedExpiry: record.NextExpiry, NextExpiry: expiry,
	})
	x.state.Set(tokenBoundKey, encoder.GetBytes())
}
