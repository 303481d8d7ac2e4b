package commandtest

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/collection"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// VerifyCollections returns an error unless each page in rows belongs to exactly one collection, each collection has
// all its pages, and exactly those with pages to free have a garbage row.
func VerifyCollections(rows rowformat.RowScanner) (err error) {
	v := collectionVerifier{pages: map[rowformat.Generation]collection.PageMap{}, liveGarbageKeys: map[string]bool{}}
	var owners []rowformat.Row
	rowformat.ScanRows(rows, 0, slotmap.SlotCount-1, func(row rowformat.Row) bool {
		if kind := row.StorageKey[0]; kind == rowformat.RowPage {
			generation := rowformat.Generation(row.StorageKey[rowformat.SlotPrefixBytes:])
			if v.pages[generation] == nil {
				v.pages[generation] = collection.PageMap{}
			}
			v.pages[generation][rowformat.PageKey(row.StorageKey).GetNumber()] = bytes.Clone(row.Value)
		} else if kind == rowformat.RowGarbage || row.IsCollection() {
			owners = append(owners, row.Clone())
		}
		return true
	})
	for _, owner := range owners {
		if err := v.verifyOwner(owner); err != nil {
			return fmt.Errorf("row %q: %w", owner.StorageKey, err)
		}
	}
	if len(v.pages)+len(v.liveGarbageKeys) > 0 {
		return fmt.Errorf("%d generations of pages and %d garbage rows have no owner", len(v.pages), len(v.liveGarbageKeys))
	}
	return nil
}

// collectionVerifier holds the rows for which no owner has been verified yet.
type collectionVerifier struct {
	pages           map[rowformat.Generation]collection.PageMap
	liveGarbageKeys map[string]bool
}

// verifyOwner must get all garbage rows before any record.
func (v *collectionVerifier) verifyOwner(owner rowformat.Row) error {
	switch garbage := owner.DecodeGarbage(); {
	case owner.IsCollection():
		key, err := owner.DecodeKey()
		summary := btree.DecodeSummary(key.Value)
		garbageKey := string(rowformat.BuildGarbageKey(key.Name, summary.Generation.EncodeBytes()))
		if summary.HasGarbage() != v.liveGarbageKeys[garbageKey] {
			return fmt.Errorf("HasGarbage is %v, unlike the presence of its garbage row", summary.HasGarbage())
		}
		delete(v.liveGarbageKeys, garbageKey)
		return cmp.Or(err, v.verifyPages(key.Type, key.Value))
	case garbage.HasRecord():
		v.liveGarbageKeys[string(owner.StorageKey)] = true
	case garbage.StagedPageCount > 0:
		_, generation := rowformat.SplitGarbageKey(owner.StorageKey)
		delete(v.pages, generation)
	default:
		return v.verifyPages(garbage.Type, garbage.Descriptor)
	}
	return nil
}

func (v *collectionVerifier) verifyPages(valueType rowformat.ValueType, descriptor []byte) error {
	summary, opened := btree.DecodeSummary(descriptor), collection.NewCollection(valueType)
	pages := v.pages[summary.Generation.EncodeBytes()]
	if delete(v.pages, summary.Generation.EncodeBytes()); uint64(len(pages)) != summary.PageCount {
		return fmt.Errorf("it has %d pages, expected %d", len(pages), summary.PageCount)
	}
	return cmp.Or(opened.Open(pages, descriptor), opened.VerifyPages())
}
