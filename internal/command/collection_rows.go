package command

import (
	"errors"

	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A restore or an import writes the pages of a collection first, under a generation of its own, and then its record.

// ErrPagesNotStaged is the reply to an import's write of a record whose pages the sweep has begun to free.
var ErrPagesNotStaged = errors.New("ERR the pages of a collection are no longer staged")

// hasStagedPages reports whether each record with pages in an import's write has a garbage row that stages all of them.
// The deadline of the Fence does not imply that, since the clocks may have been ahead meanwhile.
func (x *executor) hasStagedPages(i *registry.Instruction) bool {
	for row := range iterateRows(i, true) {
		var written rowformat.Record
		if !row.IsCollection() || written.DecodeRecord(row.Value) != nil {
			continue
		}
		if summary := btree.DecodeSummary(written.Value); summary.PageCount > 0 {
			var staged rowformat.Garbage
			x.decodeRow(rowformat.BuildGarbageKey(row.GetKeyName(), summary.Generation.EncodeBytes()), func(c *codec.Coder) { rowformat.SerializeGarbage(c, &staged) })
			if staged.StagedPageCount != summary.LastNumber {
				return false
			}
		}
	}
	return true
}

// adoptPages follows the collection in a record that such a job writes. If the write keeps another key instead, the
// pages become garbage.
func (x *executor) adoptPages(e *entry, row rowformat.Row) {
	var written rowformat.Record
	if !row.IsCollection() || written.DecodeRecord(row.Value) != nil {
		return
	}
	t := x.trackCollection(e, written.Type, written.Value)
	if summary := t.decodeSummary(); summary.PageCount > 0 {
		t.storedGarbageKey, t.isStaged = t.buildGarbageKey(summary), true
	}
}

// stagedSweepPages is the number of staged pages that one OpcodeSweepPages deletes. It is part of the log's format.
const stagedSweepPages = deletedSweepSlots / typicalPageSlots

// sweepStagedPages deletes pages of an abandoned import without reading them, since any may be missing.
func (x *executor) sweepStagedPages(garbageKey []byte, garbage rowformat.Garbage) {
	if garbage.StagingDeadline >= x.now.earliest {
		return
	}
	_, generation := rowformat.SplitGarbageKey(garbageKey)
	for range min(garbage.StagedPageCount, stagedSweepPages) {
		pageKey := rowformat.BuildPageKey(rowformat.DecodeSlot(garbageKey), generation, garbage.StagedPageCount)
		x.state.Delete(pageKey[:])
		garbage.StagedPageCount--
	}
	if garbage.StagedPageCount == 0 {
		x.state.Delete(garbageKey)
	} else {
		x.state.Set(garbageKey, rowformat.EncodeGarbage(garbage))
	}
}
