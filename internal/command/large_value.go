package command

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

const (
	// minLargeValueBytes is the length from which a copy of a value takes more memory than the proposal that causes it.
	minLargeValueBytes = 256
	// LongValueBytes is the length from which a value stays in the store until a command reads it.
	LongValueBytes = 4 << 10
)

// LargeValue is a long value apart from its record, so that a command that does not read the value never copies it.
// The value is the first StoredLength bytes of the value in the store's row, followed by Suffix. Successive
// versions of a key share the array of Suffix: only the latest version appends to it.
type LargeValue struct {
	StoredLength int
	Suffix       []byte
}

// GetLength returns the length of the value, or 0 if b is nil.
func (b *LargeValue) GetLength() int {
	if b == nil {
		return 0
	}
	return b.StoredLength + len(b.Suffix)
}

// LargeValueState is a State that can hold a record as a LargeValue and a head, which is the record with an empty value.
type LargeValueState interface {
	// GetRecord returns a head and its LargeValue, or else a whole row.
	GetRecord(row *rowkey.Lookup) (encoded []byte, largeValue *LargeValue, isStored bool)
	// SetRecord copies a head or a whole row, or deletes the row if encoded is nil. It takes ownership of large value, which must extend the value that GetRecord returned.
	SetRecord(row *rowkey.Lookup, encoded []byte, largeValue *LargeValue)
	// GetStoredRow returns the row to which LargeValue.StoredLength refers. It is valid until the next call.
	GetStoredRow(storageKey []byte) []byte
	GetLookahead() *Lookahead
}

// SplitRow returns the head and the LargeValue of a row of the store, neither of which aliases encoded.
// It returns encoded and nil unless the row is a record whose value has LongValueBytes.
func SplitRow(storageKey string, encoded []byte) ([]byte, *LargeValue) {
	var stored record
	if len(encoded) < LongValueBytes || storageKey[0] != rowRecord || stored.decodeRecord(encoded) != nil || len(stored.value) < LongValueBytes {
		return encoded, nil
	}
	largeValue := &LargeValue{StoredLength: len(stored.value)}
	stored.value = nil
	return stored.appendTo(nil), largeValue
}

// JoinRow returns the whole row of head and b. storedRow is ignored if b.StoredLength is 0.
func (b *LargeValue) JoinRow(head, storedRow []byte) ([]byte, error) {
	var joined record
	prefix, err := decodeValuePrefix(storedRow, b.StoredLength)
	if err = cmp.Or(err, joined.decodeRecord(head)); err != nil {
		return nil, err
	}
	joined.value = concatenateBytes(prefix, b.Suffix)
	return joined.appendTo(nil), nil
}

// concatenateBytes copies only if both arguments have content.
func concatenateBytes(prefix, suffix []byte) []byte {
	if len(prefix) == 0 {
		return suffix
	}
	return append(slices.Clip(prefix), suffix...)
}

func decodeValuePrefix(storedRow []byte, length int) ([]byte, error) {
	if length == 0 {
		return nil, nil
	}
	var stored record
	if err := stored.decodeRecord(storedRow); err != nil {
		return nil, err
	}
	if len(stored.value) < length {
		return nil, fmt.Errorf("the stored value has %d bytes, expected at least %d", len(stored.value), length)
	}
	return stored.value[:length], nil
}

func (x *executor) getRow(row *rowkey.Lookup) (encoded []byte, largeValue *LargeValue, isStored bool) {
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
	if err := e.decodeRecord(encoded); err != nil {
		x.failure, e.record = cmp.Or(x.failure, err), record{}
	} else if largeValue != nil {
		e.largeValue, e.value = largeValue, nil
	} else if x.largeValues != nil && len(e.value) >= minLargeValueBytes {
		e.largeValue, e.value = &LargeValue{Suffix: e.value}, nil
	}
	e.isLargeValueShared = largeValue != nil
	return true
}

func (x *executor) storeRecord(e *entry) {
	if e.isEmpty() {
		x.putRow(&e.row, nil)
		return
	}
	if e.largeValue == nil {
		x.encoded = e.appendTo(x.encoded[:0])
		x.putRow(&e.row, x.encoded)
		return
	}
	suffix := e.largeValue.Suffix
	if !e.isLargeValueShared {
		suffix = bytes.Clone(suffix)
	}
	head := e.record
	head.value = nil
	x.largeValues.SetRecord(&e.row, head.appendTo(nil), &LargeValue{e.largeValue.StoredLength, append(suffix, e.value...)})
}

// exceedsRewriteLimit checks MaxRewrittenBytes, because a checkpoint holds all the rows of one proposal in memory.
// x must have no entry yet. A payload that release 358d835 logged has no time bounds, and no limit.
func (x *executor) exceedsRewriteLimit() bool {
	if len(x.declared) <= MaxRewrittenBytes/MaxValueBytes || !x.program.isTimeBounded {
		return false
	}
	byteCount := 0
	for index := 0; index < len(x.program.instructions) && byteCount <= MaxRewrittenBytes; index++ {
		if i, entryCount := &x.program.instructions[index], len(x.entries.list); i.rewritesValue() {
			if e := x.fetchEntry(i.words[0]); len(x.entries.list) > entryCount {
				byteCount += e.getLength()
			}
		}
	}
	for index := 0; index < len(x.program.instructions) && byteCount <= MaxRewrittenBytes && x.bindsRefunds(); index++ {
		if i, entryCount := &x.program.instructions[index], len(x.entries.list); i.opcode == opcodeOnExpire {
			if counter := x.loadCounter(i.words[1], 0); len(x.entries.list) > entryCount {
				byteCount += counter.getLength()
			}
		}
	}
	return byteCount > MaxRewrittenBytes
}

// loadValue returns the whole value of e. It is valid until the next call.
func (x *executor) loadValue(e *entry) []byte {
	if e.largeValue == nil {
		return e.value
	}
	suffix := concatenateBytes(e.largeValue.Suffix, e.value)
	if e.largeValue.StoredLength == 0 {
		return suffix
	}
	prefix, err := decodeValuePrefix(x.largeValues.GetStoredRow(e.row.Key), e.largeValue.StoredLength)
	x.failure = cmp.Or(x.failure, err)
	return concatenateBytes(prefix, suffix)
}

// hasEqualValue loads the value only if it is as long as operand, so the payload's size bounds the work.
func (x *executor) hasEqualValue(e *entry, operand []byte) bool {
	return e.hasValue && e.getLength() == len(operand) && bytes.Equal(x.loadValue(e), operand)
}

// writeValue replies with the value of e, or null. It loads no value that the reply would omit.
func (x *executor) writeValue(e *entry) {
	switch {
	case !e.hasValue:
		x.reply.writeConstant(replyNull)
	case x.reply.isDiscarding || x.reply.isOversized():
		x.reply.bulkBytes += e.getLength()
	default:
		x.reply.writeBulk(x.loadValue(e))
	}
}
