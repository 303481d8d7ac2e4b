package command

import (
	"bytes"
	"cmp"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// minLargeValueBytes is the length from which a copy of a value takes more memory than the proposal that causes it.
const minLargeValueBytes = 256

// LargeValueState is a State that can hold a record as a LargeValue and a head, which is the record with an empty value.
type LargeValueState interface {
	// GetRecord returns a head and its LargeValue, or else a whole row.
	GetRecord(row *rowkey.Lookup) (encoded []byte, largeValue *rowformat.LargeValue, isStored bool)
	// SetRecord copies a head or a whole row, or deletes the row if encoded is nil. It takes ownership of the LargeValue, which must extend the value that GetRecord returned.
	SetRecord(row *rowkey.Lookup, encoded []byte, largeValue *rowformat.LargeValue)
	// GetStoredRow returns the row to which LargeValue.StoredLength refers. It is valid until the next call.
	GetStoredRow(storageKey []byte) []byte
	GetLookahead() *Lookahead
}

func (x *executor) getRow(row *rowkey.Lookup) (encoded []byte, largeValue *rowformat.LargeValue, isStored bool) {
	if x.largeValues != nil {
		return x.largeValues.GetRecord(row)
	}
	encoded, isStored = x.state.Get(row.Key)
	return encoded, nil, isStored
}

// putRow deletes the row if encoded is nil.
func (x *executor) putRow(row *rowkey.Lookup, encoded []byte) {
	switch {
	case x.largeValues != nil:
		x.largeValues.SetRecord(row, encoded, nil)
	case encoded == nil:
		x.state.Delete(row.Key)
	default:
		x.state.Set(row.Key, encoded)
	}
}

// fetchRecord fills the zeroed record of e, and reports whether the State has one.
func (x *executor) fetchRecord(e *entry) (isStored bool) {
	encoded, largeValue, isStored := x.getRow(&e.row)
	if !isStored {
		return false
	}
	if err := e.DecodeRecord(encoded); err != nil {
		x.failure, e.Record = cmp.Or(x.failure, err), rowformat.Record{}
	} else if largeValue != nil {
		e.LargeValue, e.Value = largeValue, nil
	} else if x.largeValues != nil && len(e.Value) >= minLargeValueBytes && e.Type == rowformat.TypeString {
		e.LargeValue, e.Value = &rowformat.LargeValue{Suffix: e.Value}, nil
	}
	e.isLargeValueShared = largeValue != nil
	return true
}

func (x *executor) storeRecord(e *entry) {
	if e.IsEmpty() {
		x.putRow(&e.row, nil)
		return
	}
	if e.LargeValue == nil {
		x.encoded = e.AppendTo(x.encoded[:0])
		x.putRow(&e.row, x.encoded)
		return
	}
	suffix := e.LargeValue.Suffix
	if !e.isLargeValueShared {
		suffix = bytes.Clone(suffix)
	}
	head := e.Record
	head.Value = nil
	x.largeValues.SetRecord(&e.row, head.AppendTo(nil), &rowformat.LargeValue{StoredLength: e.LargeValue.StoredLength, Suffix: append(suffix, e.Value...)})
}

// exceedsRewriteLimit checks MaxRewrittenBytes, because a checkpoint holds all the rows of one proposal in memory.
// x must have no entry yet. A payload that release 358d835 logged has no time bounds, and no limit.
func (x *executor) exceedsRewriteLimit() bool {
	if len(x.declared) <= MaxRewrittenBytes/rowformat.MaxValueBytes || !x.program.isTimeBounded {
		return false
	}
	byteCount := 0
	for index := 0; index < len(x.program.instructions) && byteCount <= MaxRewrittenBytes; index++ {
		if i, entryCount := &x.program.instructions[index], len(x.entries.list); hasTrait(i, registry.TraitRewritesValue) {
			if e := x.fetchEntry(i.Words[0]); len(x.entries.list) > entryCount {
				byteCount += e.GetLength()
			}
		}
	}
	for index := 0; index < len(x.program.instructions) && byteCount <= MaxRewrittenBytes && x.rules.bindsRefunds; index++ {
		if i, entryCount := &x.program.instructions[index], len(x.entries.list); i.Opcode == registry.OpcodeOnExpire {
			if counter := x.loadCounter(i.Words[1], 0); len(x.entries.list) > entryCount {
				byteCount += counter.GetLength()
			}
		}
	}
	return byteCount > MaxRewrittenBytes
}

// loadValue returns the whole value of e. It is valid until the next call.
func (x *executor) loadValue(e *entry) []byte {
	if e.LargeValue == nil {
		return e.Value
	}
	suffix := rowformat.ConcatenateBytes(e.LargeValue.Suffix, e.Value)
	if e.LargeValue.StoredLength == 0 {
		return suffix
	}
	prefix, err := rowformat.DecodeValuePrefix(x.largeValues.GetStoredRow(e.row.Key), e.LargeValue.StoredLength)
	x.failure = cmp.Or(x.failure, err)
	return rowformat.ConcatenateBytes(prefix, suffix)
}

// hasEqualValue loads the value only if it is as long as operand, so the payload's size bounds the work.
func (x *executor) hasEqualValue(e *entry, operand []byte) bool {
	return e.HasValue && e.GetLength() == len(operand) && bytes.Equal(x.loadValue(e), operand)
}

// WriteValue replies with the value of e, or null. It loads no value that the reply would omit.
func (e *entry) WriteValue() {
	x := e.executor
	switch {
	case !e.HasValue || e.Type != rowformat.TypeString:
		x.reply.WriteConstant(resp.Null)
	case x.reply.IsDiscarding || x.reply.IsOversized():
		x.reply.CountBulk(e.GetLength())
	default:
		x.reply.WriteBulk(x.loadValue(e))
	}
}
