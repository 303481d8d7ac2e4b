package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// rewriteBatchNumber is the tableWriter.batchNumber of requestRewrites.
const rewriteBatchNumber = -1

// listRetainingTables returns the selected tables of the last level that consist mostly of versions which their
// compaction kept for a snapshot. No iterator shows those versions.
func (c *compactionScheduler) listRetainingTables(database *pebble.DB, selection ...pebble.SSTablesOption) []pebble.SSTableInfo {
	levels, err := database.SSTables(append(selection, pebble.WithProperties())...)
	c.store.stopOnError(err)
	return slices.DeleteFunc(levels[lastLevel], func(table pebble.SSTableInfo) bool {
		return 3*(table.Properties.SnapshotPinnedKeySize+table.Properties.SnapshotPinnedValueSize) < 2*table.Size
	})
}

func buildSuccessor(key []byte) []byte { return append(bytes.Clone(key), 0) }

// requestRewrites makes the next manual compaction rewrite the result of listRetainingTables. Pebble rewrites a table of the
// last level only if a higher one overlaps it. The deletion of a range key does so without affecting any row, since rows are point keys.
func (g *generation) requestRewrites() error {
	tables := g.scheduler.listRetainingTables(g.database)
	if len(tables) == 0 {
		return nil
	}
	writer := tableWriter{generation: g, batchNumber: rewriteBatchNumber}
	for index := range tables {
		firstKey := tables[index].Smallest.UserKey
		if err := writer.prepareTable(firstKey); err != nil {
			return err
		}
		if err := writer.table.RangeKeyDelete(firstKey, buildSuccessor(tables[index].Largest.UserKey)); err != nil {
			return err
		}
	}
	return writer.ingestTables()
}
