package backup

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/collection/btree"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file has the checks that concern several rows of one file of a backup. They accept the rows in any order.

// fractionBackupVersion is the first manifest version of the binaries that add a refund to a fraction.
const fractionBackupVersion = 5

// collectionID identifies the rows of a collection with pages.
type collectionID struct {
	slot       uint16
	generation rowformat.Generation
}

// findCollection returns the collection of a record, a page or a garbage row, and the page count that the row states.
// It returns the zero collectionID for a row of no collection with pages.
func findCollection(row rowformat.Row) (id collectionID, pageCount uint64) {
	if rowformat.IsCollectionKind(row.StorageKey[0]) {
		if descriptor := row.DecodeGarbage().Descriptor; len(descriptor) > 0 {
			pageCount = btree.DecodeSummary(descriptor).PageCount
		}
		return collectionID{row.GetSlot(), rowformat.Generation(row.StorageKey[rowformat.SlotPrefixBytes:])}, pageCount
	}
	var stored rowformat.Record
	if row.IsCollection() && stored.DecodeRecord(row.Value) == nil {
		if summary := btree.DecodeSummary(stored.Value); summary.PageCount > 0 {
			return collectionID{row.GetSlot(), summary.Generation.EncodeBytes()}, summary.PageCount
		}
	}
	return id, 0
}

// pageDeficit has the number of pages that a file lacks of the collection of the key name. It is negative for staged pages.
type pageDeficit struct {
	name  string
	count int64
}

// rowRelations accumulates the rows of one file.
type rowRelations struct {
	// deficits has no entry with a count of 0.
	deficits map[collectionID]pageDeficit
	// counters are the keys that a refund names, and fractions those with a decimal fraction as their value.
	counters, fractions map[order.KeyHash]bool
}

func newRowRelations() *rowRelations {
	return &rowRelations{map[collectionID]pageDeficit{}, map[order.KeyHash]bool{}, map[order.KeyHash]bool{}}
}

func (r *rowRelations) addRow(row rowformat.Row) {
	r.countPages(row)
	if !row.IsKey() || !row.HasRefunds() && bytes.IndexByte(row.Value, '.') < 0 {
		return
	}
	key, _ := row.DecodeKey() // rowstream.Read has validated the row.
	for _, refund := range key.Refunds {
		r.counters[order.HashKey(refund.Counter)] = true
	}
	if key.Type == rowformat.TypeString && command.IsFraction(key.Value) {
		r.fractions[order.HashKey(key.Name)] = true
	}
}

func (r *rowRelations) countPages(row rowformat.Row) {
	id, pageCount := findCollection(row)
	deficit := r.deficits[id]
	switch kind := row.StorageKey[0]; {
	case kind == rowformat.RowPage:
		deficit.count--
	case pageCount == 0:
		return
	case kind == rowformat.RowGarbage:
		name, _ := rowformat.SplitGarbageKey(row.StorageKey)
		deficit = pageDeficit{string(name), deficit.count + int64(pageCount)}
	default:
		deficit = pageDeficit{string(row.GetKeyName()), deficit.count + int64(pageCount)}
	}
	if r.deficits[id] = deficit; deficit.count == 0 {
		delete(r.deficits, id)
	}
}

// recordRelations stores the results for the file that starts at firstSlot, after its last row.
func (b *storedBackup) recordRelations(firstSlot uint16, r *rowRelations) {
	maps.DeleteFunc(r.deficits, func(_ collectionID, deficit pageDeficit) bool { return deficit.count < 0 })
	if len(r.deficits) > 0 {
		b.incompleteCollections[firstSlot] = r.deficits
	}
	for counter := range r.counters {
		if r.fractions[counter] && b.Version >= fractionBackupVersion && b.ClusterVersion != formats.FirstCluster { // Unlike the source, cluster version 1 would drop the refund.
			b.clusterVersions[firstSlot] = max(b.clusterVersions[firstSlot], 2)
		}
	}
}

// scanCompleteRows is scanFile without the rows of collections that lack a page, whose first write would stop every replica.
func (b *storedBackup) scanCompleteRows(listed backupFile, visit func(rowformat.Row) error) error {
	incomplete := b.incompleteCollections[listed.FirstSlot]
	if incomplete == nil {
		return b.scanFile(listed, visit)
	}
	return b.scanFile(listed, func(row rowformat.Row) error {
		if id, _ := findCollection(row); incomplete[id].count > 0 {
			return nil
		}
		return visit(row)
	})
}

// checkCollections returns an error that names the collections which lack a page. checkFiles must have succeeded.
func (b *storedBackup) checkCollections() error {
	var names []string
	for _, listed := range b.Files {
		for _, deficit := range b.incompleteCollections[listed.FirstSlot] {
			names = append(names, deficit.name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("the backup lacks pages of %d collections, which a restore omits: %.256q", len(names), names)
}
