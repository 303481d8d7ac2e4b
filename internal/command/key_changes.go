package command

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/keychange"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file records the changes of an execution for the change feed. They are discarded and committed with its events.
// A replica without change_retention must get the same result (rule F4). So it charges nothing, sets no failure, and reads only
// events.rows: a read of the State of a piece would request another round from the partners.

// maxRecordedPageBytes bounds the pages of a collection that gets a key by a rename or an import.
const maxRecordedPageBytes = 128 << 20

var errRecordedPageBytes = fmt.Errorf("its pages exceed %d MiB", maxRecordedPageBytes>>20)

// changeState is what the change feed has of an entry.
type changeState struct {
	// isModified means that the key was modified since its last recorded change.
	isModified bool
	// isRecorded means that the execution has recorded a change of the key, which left it present if isPresent.
	isRecorded, isPresent bool
}

// FindTransactionID returns the ID that the pieces of a transaction across partitions share.
func FindTransactionID(piecePayload []byte) uint64 {
	decoded, _ := decodePiece(piecePayload)
	return decoded.transactionID
}

// recordChange records the state of e as a change with cause, unless that would repeat its previous state.
func (x *executor) recordChange(e *entry, cause keychange.Cause) {
	if !x.events.needsChanges || x.program.step != nil {
		return
	}
	wasPresent, hasNewDeadline := e.hadValue, e.HasValue && e.Deadline != e.storedDeadline
	if e.change.isRecorded {
		wasPresent, hasNewDeadline = e.change.isPresent, false
	}
	if !hasNewDeadline && (!e.change.isModified || !e.HasValue && !wasPresent) {
		return
	}
	e.change = changeState{isRecorded: true, isPresent: e.HasValue}
	if !x.events.buffer.SelectsSlot(rowformat.DecodeSlot(e.row.Key)) {
		return
	}
	change := keychange.Change{Kind: keychange.KindDeletion, Cause: cause, Row: rowformat.Row{StorageKey: e.row.Key}}
	if e.HasValue {
		record := e.Record
		change.Kind, change.Content = x.describeContent(e, &record)
		x.encoded = record.AppendTo(x.encoded[:0])
		change.Value = x.encoded
	}
	x.events.buffer.AddChange(&change)
}

// describeContent also sets the value of record, which is a copy of that of e.
func (x *executor) describeContent(e *entry, record *rowformat.Record) (_ keychange.Kind, content []byte) {
	var err error
	switch t := e.tracked; {
	case e.LargeValue != nil:
		var prefix []byte
		if e.LargeValue.StoredLength > 0 {
			storedRow, _ := x.events.rows.Get(e.row.Key)
			prefix, err = rowformat.DecodeValuePrefix(storedRow, e.LargeValue.StoredLength)
		}
		record.Value, record.LargeValue = slices.Concat(prefix, e.LargeValue.Suffix, e.Value), nil
	case e.Type == rowformat.TypeString || btree.DecodeSummary(e.Value).PageCount == 0:
	case t != nil && t.storedEntry == e && t.entry == e && !t.isDeleted():
		record.Value = nil
		return keychange.KindPatch, t.edits
	default:
		pages, opened := &pageRecorder{executor: x, slot: rowformat.DecodeSlot(e.row.Key)}, collection.NewCollection(e.Type)
		err = cmp.Or(opened.Open(pages, e.Value), opened.VerifyPages())
		content = pages.encoded
	}
	if err != nil {
		return keychange.KindOmitted, []byte(err.Error())
	}
	return keychange.KindValue, content
}

// pageRecorder is a btree.Store that only reads, and appends each page that it returns to encoded.
type pageRecorder struct {
	btree.Store
	executor *executor
	slot     uint16
	encoded  []byte
}

func (r *pageRecorder) GetPage(id btree.PageID) ([]byte, error) {
	if len(r.encoded) > maxRecordedPageBytes {
		return nil, errRecordedPageBytes
	}
	key, page := rowformat.BuildPageKey(r.slot, id.EncodeBytes(), id.Number), keychange.Page{Number: id.Number}
	if write := r.executor.collections.pages.writesByKey[key]; write != nil {
		page.Data = write.data
	} else {
		page.Data, _ = r.executor.events.rows.Get(key[:])
	}
	r.encoded = codec.AppendEncoded(r.encoded, &page, keychange.SerializePage)
	return page.Data, nil
}

// recordCounterChange precedes and follows a refund, so that no write of the same execution hides that.
func (x *executor) recordCounterChange(counter *entry, cause keychange.Cause) {
	if counter.Type == rowformat.TypeString {
		x.recordChange(counter, cause)
	}
}

// recordSlotImport follows each step of a slot migration that takes effect.
func (x *executor) recordSlotImport(step *SlotMigrationStep) {
	if x.events.needsChanges && step.Result == SlotImported {
		x.events.buffer.AddChange(&keychange.Change{Kind: keychange.KindSlotImport, Content: step.Slots.AppendEncoding(nil)})
		x.events.buffer.CommitEvents()
	}
}
