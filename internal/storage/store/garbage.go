package store

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// minReclaimedBytes is the size of the smallest store that is compacted for its garbage.
	minReclaimedBytes = 128 << 20
	// garbageSampleCount rows are read to estimate the share of a store's bytes that are garbage.
	garbageSampleCount = 16
	// maxGarbageDebt bounds the rate of a compaction for garbage, for which no write waits.
	maxGarbageDebt = 2
)

// garbageSample counts sampled rows. A row is shrunk if it was deleted or overwritten, and so lost over half of its bytes, key included.
type garbageSample struct {
	deletedCount, shrunkCount uint64
	// sequenceNumber is the highest one of the sampled tables. Each ingestion raises it.
	sequenceNumber pebble.SeqNum
}

func computeSampleDebt(rowCount uint64) compactionDebt {
	return min(3*compactionDebt(rowCount)/garbageSampleCount, maxGarbageDebt)
}

func findHighestSequenceNumber(tables []pebble.SSTableInfo) (number pebble.SeqNum) {
	for index := range tables {
		number = max(number, tables[index].LargestSeqNum)
	}
	return number
}

// computeGarbageDebt measures what neither the depth nor the size of level 0 shows. It reaches 1 when a third of the bytes
// are of shrunk rows, or when tombstones hide half of the rows and a third of the bytes. It omits what may be
// hidden only since an open snapshot, because a compaction would keep that.
func (c *compactionScheduler) computeGarbageDebt(database *pebble.DB, tables []pebble.SSTableInfo) compactionDebt {
	if sumTableBytes(tables) < minReclaimedBytes {
		return 0
	}
	sequenceNumber := findHighestSequenceNumber(tables)
	sample := c.sample.Load()
	if sample == nil || sample.sequenceNumber != sequenceNumber {
		sample = c.sampleGarbage(database, tables, sequenceNumber)
		c.sample.Store(sample)
	}
	var entryCount, tombstoneCount uint64
	var lacksStatistics bool
	snapshots := database.Metrics().Snapshots
	precedesSnapshots := func(number pebble.SeqNum) bool { return snapshots.Count == 0 || number < snapshots.EarliestSeqNum }
	for index := range tables {
		statistics := &tables[index].TableStats
		lacksStatistics = lacksStatistics || statistics.NumEntries == 0 // Pebble loads them in the background.
		entryCount += statistics.NumEntries
		if precedesSnapshots(tables[index].LargestSeqNum) {
			tombstoneCount += statistics.NumDeletions
		}
	}
	if lacksStatistics {
		tombstoneCount = 0
	}
	debt := min(2*compactionDebt(tombstoneCount)/compactionDebt(max(entryCount-tombstoneCount, tombstoneCount, 1)), computeSampleDebt(sample.deletedCount))
	// The sample may have read an ingestion that tables lacks.
	if shrunkDebt := computeSampleDebt(sample.shrunkCount); shrunkDebt >= 1 && precedesSnapshots(findHighestSequenceNumber(slices.Concat(c.listTables(database)...))) {
		debt = max(debt, shrunkDebt)
	}
	if debt >= 1 {
		c.sample.Store(nil)
	}
	return debt
}

// recheckGarbage follows the end of a snapshot, which may have deferred a compaction.
func (c *compactionScheduler) recheckGarbage() {
	if sample := c.sample.Load(); sample != nil && computeSampleDebt(sample.shrunkCount) >= 1 {
		c.requestCheck()
	}
}

// sampleGarbage selects tables in proportion to their sizes, and reads the last row of each. That row filled
// its table, so it too is selected in proportion to its size.
func (c *compactionScheduler) sampleGarbage(database *pebble.DB, tables []pebble.SSTableInfo, sequenceNumber pebble.SeqNum) *garbageSample {
	var offset uint64
	sample, stride := &garbageSample{sequenceNumber: sequenceNumber}, sumTableBytes(tables)/garbageSampleCount
	for index := range tables {
		table := &tables[index]
		sampleCount := (offset+table.Size)/stride - offset/stride
		if offset += table.Size; sampleCount == 0 {
			continue
		}
		key := table.Largest.UserKey
		if bytes.Equal(key, headerKey) {
			key = table.Smallest.UserKey
		}
		isDeleted, isShrunk := c.classifyRow(database, key)
		if isDeleted {
			sample.deletedCount += sampleCount
		}
		if isShrunk || len(c.listRetainingTables(database, pebble.WithKeyRangeFilter(key, buildSuccessor(key)))) > 0 {
			sample.shrunkCount += sampleCount
		}
	}
	return sample
}

// classifyRow compares the latest version of key with the mean of the others. An iterator's statistics count each version that it passes.
func (c *compactionScheduler) classifyRow(database *pebble.DB, key []byte) (isDeleted, isShrunk bool) {
	iterator, err := database.NewIter(nil)
	c.store.stopOnError(err)
	latestBytes := uint64(len(key))
	if isDeleted = !iterator.SeekPrefixGE(key); !isDeleted {
		latestBytes += iterator.Stats().InternalStats.ValueBytes
		iterator.Next()
	}
	versions := iterator.Stats().InternalStats
	c.store.stopOnError(iterator.Close())
	return isDeleted, versions.PointCount > 1 && versions.KeyBytes+versions.ValueBytes-latestBytes > 2*latestBytes*(versions.PointCount-1)
}
