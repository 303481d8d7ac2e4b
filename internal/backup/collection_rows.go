package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// In the cluster and in a backup, the value of a collection is a descriptor. In an export, in the source of an import and
// in its spool it is a collection.MemberList. This file converts between them.

// stagingLifetime ends long after the job's fence has begun to refuse the record that would adopt staged pages.
const stagingLifetime = admin.JobLifetime + 24*time.Hour

// getGenerationNonce distinguishes the pages that a job writes from all others, such as those of the same backup that the
// sweep is still freeing.
func (j *job) getGenerationNonce() uint64 { return xxhash.Sum64String(j.name + j.getID()) }

// scanPartKeys visits the keys of a part that was read with IsKeysOnly, each with its stored record.
func scanPartKeys(file io.ReaderAt, isSelected func(rowformat.Row) bool, visit func(rowformat.Key, rowformat.Row) error) error {
	pages := collection.PageMap{}
	_, err := scanPart(file, func(row rowformat.Row) error {
		if row.StorageKey[0] == rowformat.RowPage {
			pages[rowformat.PageKey(row.StorageKey).GetNumber()] = bytes.Clone(row.Value)
			return nil
		}
		ownPages := pages
		if len(pages) > 0 {
			pages = collection.PageMap{}
		}
		if !isSelected(row) {
			return nil
		}
		key, err := row.DecodeKey()
		if err == nil && row.IsCollection() {
			key.Value, err = collection.ListMembers(key.Type, ownPages, key.Value)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", formatKeyLocation(key.Name), err)
		}
		return visit(key, row)
	})
	return err
}

// maskGeneration returns a row of a backup with the nonce of its generation, if it has one, XORed with mask.
func maskGeneration(row rowformat.Row, mask uint64) rowformat.Row {
	var stored rowformat.Record
	if row.IsCollection() && stored.DecodeRecord(row.Value) == nil {
		stored.Value = btree.MaskNonce(stored.Value, mask)
		row.Value = stored.AppendTo(nil)
	} else if garbage := row.DecodeGarbage(); len(garbage.Descriptor) > 0 {
		garbage.Descriptor = btree.MaskNonce(garbage.Descriptor, mask)
		row.Value = rowformat.EncodeGarbage(garbage)
	}
	if rowformat.IsCollectionKind(row.StorageKey[0]) {
		row.StorageKey = rowformat.MaskKeyNonce(row.StorageKey, mask)
	}
	return row
}

// builtCollections holds the collections of an import's source as the cluster stores them.
type builtCollections struct{ stagingRows, pages, records spool }

func (b *builtCollections) listSpools() []*spool {
	return []*spool{&b.stagingRows, &b.pages, &b.records}
}

// buildRows fills the spools, which are the same in every run of j. The caller calls closeFiles, on error too.
func (b *builtCollections) buildRows(source *spool, j *job) (err error) {
	for _, s := range b.listSpools() {
		if s.maxRunCost = source.maxRunCost; err == nil {
			s.file, err = createTemporaryFile(0)
		}
	}
	for segment := 0; segment < segmentCount && err == nil; segment++ {
		err = source.scanKeys(segment, func(key rowformat.Key, row rowformat.Row) error {
			if !isBuiltCollection(key, j) {
				return nil
			}
			return b.addCollection(key, row.GetSlot(), j)
		})
	}
	for _, s := range b.listSpools() {
		err = cmp.Or(err, s.flushRun())
	}
	return err
}

// isBuiltCollection is false for a string, and for a collection that j writes as a deletion.
func isBuiltCollection(key rowformat.Key, j *job) bool {
	return key.Type != rowformat.TypeString && !isObsolete(key, j.getDeadlineCutoff())
}

func (b *builtCollections) addCollection(key rowformat.Key, slot uint16, j *job) (err error) {
	pages, generation := collection.PageMap{}, btree.Generation{OwnerHash: uint64(order.HashKey(key.Name)), Nonce: j.getGenerationNonce()}
	if key.Value, err = collection.MemberList(key.Value).BuildPages(key.Type, pages, generation); err != nil {
		return fmt.Errorf("%s: %w", formatKeyLocation(key.Name), err)
	}
	for number, page := range pages {
		pageKey := rowformat.BuildPageKey(slot, generation.EncodeBytes(), number)
		err = cmp.Or(err, b.pages.addRow(rowformat.Row{StorageKey: pageKey[:], Value: page}))
	}
	if len(pages) > 0 {
		staged := rowformat.Garbage{
			Type: key.Type, StagedPageCount: btree.DecodeSummary(key.Value).LastNumber,
			StagingDeadline: order.Milliseconds(j.StartTime.Add(stagingLifetime).UnixMilli()),
		}
		err = cmp.Or(err, b.stagingRows.addRow(rowformat.Row{StorageKey: rowformat.BuildGarbageKey(key.Name, generation.EncodeBytes()), Value: rowformat.EncodeGarbage(staged)}))
	}
	record, _ := rowformat.EncodeKey(key) // It has accepted the key with its members.
	return cmp.Or(err, b.records.addRow(record))
}

func (b *builtCollections) closeFiles() (err error) {
	for _, s := range b.listSpools() {
		if s.file != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}
