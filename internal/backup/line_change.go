package backup

import (
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/vurelia/onetrip/internal/backup/changefeed"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/storage/keychange"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// appendChangeLine appends a line of 'onetrip changes'. docs/change-feed.md has the format.
func appendChangeLine(buffer []byte, change *changefeed.Change) ([]byte, error) {
	switch {
	case change.IsDeleted:
		buffer = append(appendBytesField(append(buffer, '{'), "key", change.Name), `,"deleted":true`...)
	case change.IsPatch:
		start := len(buffer)
		buffer = appendBytesField(append(buffer, '{'), "key", change.Name)
		buffer = fmt.Appendf(buffer, `,"type":"%v","patch":{"sequence":"%08x%016x%016x","operations":[`, change.Type, change.SlotVersion, change.Position.Epoch, uint64(change.Position.Timestamp))
		separator := ""
		for edit, err := range keychange.IterateSequence(change.Edits, collection.SerializeEdit) {
			if err != nil {
				return buffer[:start], err
			}
			buffer, separator = append(appendOperation(append(buffer, separator...), change.Type, edit), '}'), ","
		}
		buffer = appendExpiryFields(append(buffer, "]}"...), change.Key)
	default:
		buffer = appendLine(buffer, change.Key)
		buffer = buffer[:len(buffer)-len(lineEnd)]
	}
	buffer = append(append(append(buffer, `,"cause":"`...), change.Cause.String()...), `","transaction":"`...)
	return append(append(buffer, change.Transaction...), `"`+lineEnd...), nil
}

// operationNames has the field "op" of each collection.EditKind.
var operationNames = [...]string{
	collection.EditPutMember: "put", collection.EditRemoveMember: "remove", collection.EditRemoveRange: "remove_range",
	collection.EditInsertElement: "insert", collection.EditSetElement: "set",
	collection.EditSetHeader: "set_header", collection.EditAppendEntry: "add_entry", collection.EditDeleteEntry: "delete_entry",
	collection.EditPutGroup: "put_group", collection.EditRemoveGroup: "remove_group",
	collection.EditPutConsumer: "put_consumer", collection.EditRemoveConsumer: "remove_consumer",
	collection.EditPutPending: "put_pending", collection.EditRemovePending: "remove_pending",
}

// operationFields appends the fields of one edit, and consumes its words and numbers in order.
type operationFields struct {
	buffer []byte
	edit   collection.Edit
}

func (f *operationFields) appendName(name string) {
	f.buffer = append(append(append(f.buffer, `,"`...), name...), `":`...)
}

// appendMember has the encoding of the members of an export, and appendJSON with jsonBytes that of its streams.
func (f *operationFields) appendMember(name string) {
	f.buffer, f.edit.Words = appendBytesField(append(f.buffer, ','), name, f.edit.Words[0]), f.edit.Words[1:]
}

func (f *operationFields) appendJSON(name string, value any) {
	f.appendName(name)
	encoded, _ := json.Marshal(value) // Each value has an encoding.
	f.buffer = append(f.buffer, encoded...)
}

func (f *operationFields) appendWords(names ...string) {
	for index, name := range names {
		f.appendJSON(name, jsonBytes(f.edit.Words[index]))
	}
}

func (f *operationFields) appendNumbers(names ...string) {
	for _, name := range names {
		f.appendName(name)
		f.buffer, f.edit.Numbers = strconv.AppendInt(f.buffer, f.edit.Numbers[0], 10), f.edit.Numbers[1:]
	}
}

func (f *operationFields) appendIDs(names ...string) {
	for _, name := range names {
		f.appendJSON(name, f.edit.GetID(0))
		f.edit.Numbers = f.edit.Numbers[2:]
	}
}

// appendOperation appends an element of a patch's operations, without its closing brace.
func appendOperation(buffer []byte, valueType rowformat.ValueType, edit *collection.Edit) []byte {
	f := operationFields{append(append(append(buffer, `{"op":"`...), operationNames[edit.Kind]...), '"'), *edit}
	switch edit.Kind {
	case collection.EditPutMember:
		if f.appendMember("member"); valueType == rowformat.TypeHash {
			f.appendMember("value")
		} else if valueType == rowformat.TypeSortedSet {
			f.appendName("score")
			f.buffer = appendScore(f.buffer, collection.Member{Value: f.edit.Words[0]}.GetScore())
		}
	case collection.EditRemoveMember:
		f.appendMember("member")
	case collection.EditRemoveRange:
		f.appendNumbers("start", "end")
	case collection.EditInsertElement, collection.EditSetElement:
		f.appendNumbers("index")
		f.appendMember("member")
	case collection.EditSetHeader:
		f.appendIDs("last_id", "max_deleted_id")
		f.appendNumbers("entries_added")
	case collection.EditAppendEntry:
		f.appendIDs("id")
		f.appendJSON("fields", convertSlice(edit.Words, func(word []byte) jsonBytes { return word }))
	case collection.EditDeleteEntry:
		f.appendIDs("id")
	case collection.EditPutGroup:
		f.appendWords("group")
		f.appendIDs("last_id")
		f.appendNumbers("entries_read")
	case collection.EditRemoveGroup:
		f.appendWords("group")
	case collection.EditPutConsumer:
		f.appendWords("group", "consumer")
		f.appendNumbers("seen_at_ms", "active_at_ms")
	case collection.EditRemoveConsumer:
		f.appendWords("group", "consumer")
	case collection.EditPutPending:
		f.appendWords("group", "consumer")
		f.appendIDs("id")
		f.appendNumbers("delivered_at_ms", "delivery_count")
	case collection.EditRemovePending:
		f.appendWords("group")
		f.appendIDs("id")
	}
	return f.buffer
}
