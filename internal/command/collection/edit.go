package collection

import (
	"github.com/vurelia/onetrip/internal/platform/codec"
)

// EditKind is an operation of an Edit. The numbers are part of the format of the change feed.
type EditKind uint8

// The kinds, with the Words and then the Numbers of each. A stream ID is two numbers.
const (
	// EditPutMember has the name of a member, and the Member.Value of a hash or a sorted set.
	EditPutMember EditKind = iota
	// EditRemoveMember has a name.
	EditRemoveMember
	// EditRemoveRange has the Range of a list, a sorted set or the entries of a stream.
	EditRemoveRange
	// EditInsertElement and EditSetElement have an element of a list, and its index.
	EditInsertElement
	EditSetElement
	// EditSetHeader has the fields of a StreamHeader.
	EditSetHeader
	// EditAppendEntry has the words and the ID of an entry, and EditDeleteEntry only the ID.
	EditAppendEntry
	EditDeleteEntry
	// EditPutGroup has a group's name, LastID and ReadCount, and EditRemoveGroup only the name.
	EditPutGroup
	EditRemoveGroup
	// EditPutConsumer has the names of a group and a consumer, and its SeenTime and ActiveTime. EditRemoveConsumer has only the names.
	EditPutConsumer
	EditRemoveConsumer
	// EditPutPending has the names of a group and a consumer, and the fields of a Delivery. EditRemovePending has a group's name and an ID.
	EditPutPending
	EditRemovePending
	editKindCount
)

// Edit is one modification of a collection's content.
type Edit struct {
	Kind    EditKind
	Words   [][]byte
	Numbers []int64
}

// GetID returns the stream ID that starts at Numbers[index].
func (e *Edit) GetID(index int) StreamID {
	return StreamID{uint64(e.Numbers[index]), uint64(e.Numbers[index+1])}
}

// SerializeEdit serializes an Edit.
func SerializeEdit(c *codec.Coder, e *Edit) {
	codec.Bounded(c, &e.Kind, int(editKindCount), "kind of edit")
	if wordCount := codec.Length(c, len(e.Words)); c.IsDecoding() {
		e.Words = make([][]byte, wordCount)
	}
	for index := range e.Words {
		codec.Bytes(c, &e.Words[index])
	}
	if numberCount := codec.Length(c, len(e.Numbers)); c.IsDecoding() {
		e.Numbers = make([]int64, numberCount)
	}
	for index := range e.Numbers {
		codec.Signed(c, &e.Numbers[index], 0)
	}
}

// RecordEdits makes the collection record its modifications, until the next Open. That loads no page, so it changes no charge.
func (b *base) RecordEdits() { b.isRecording = true }

// GetEdits returns the sequence of each Edit since RecordEdits.
func (b *base) GetEdits() []byte { return b.edits }

// recordEdit does not retain its arguments, which SerializeEdit would move to the heap.
func (b *base) recordEdit(kind EditKind, words [][]byte, numbers ...int64) {
	if !b.isRecording {
		return
	}
	edit := &b.recorded
	edit.Kind, edit.Words, edit.Numbers = kind, append(edit.Words[:0], words...), append(edit.Numbers[:0], numbers...)
	b.edits = codec.AppendEncoded(b.edits, edit, SerializeEdit)
	clear(edit.Words)
}

// recordEditIf is recordEdit for a modification that has returned err, which it returns.
func (b *base) recordEditIf(err error, kind EditKind, words [][]byte, numbers ...int64) error {
	if err == nil {
		b.recordEdit(kind, words, numbers...)
	}
	return err
}

func (b *base) recordRemoval(ranks Range) {
	b.recordEdit(EditRemoveRange, nil, int64(ranks.Start), int64(ranks.End))
}
