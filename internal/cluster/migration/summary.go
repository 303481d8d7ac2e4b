package migration

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// An attempt on fenced slots keeps what an earlier one has copied, since their commands wait meanwhile. The rows are divided
// into buckets by their keys, and only the buckets whose digests differ are replaced.

// rowsPerBucket is that of a full batch.
const rowsPerBucket = 8

// Bucket is the index of a bucket.
type Bucket uint32

// Summary has a digest of each bucket of the rows of some slots.
type Summary struct {
	// Seed is random, so that no two fixed rows collide in every summary.
	Seed    uint64   `json:"seed"`
	Digests []uint64 `json:"digests"`
}

func (s *Summary) getBucket(row rowformat.Row) Bucket {
	return Bucket(xxhash.Sum64(row.StorageKey) % uint64(len(s.Digests)))
}

// SummarizeRows returns the summary of slots as they are in rows.
func (l Limits) SummarizeRows(rows rowformat.RowScanner, slots slotmap.Table, seed uint64) *Summary {
	return summarizeRows(rows, slots, seed, l.rowCount/rowsPerBucket)
}

func summarizeRows(rows rowformat.RowScanner, slots slotmap.Table, seed uint64, bucketCount int) *Summary {
	summary := &Summary{Seed: seed, Digests: make([]uint64, bucketCount)}
	var input []byte
	for _, run := range slots {
		for row := range iterateRows(rows, run) {
			digest := &summary.Digests[summary.getBucket(row)]
			input = binary.AppendUvarint(binary.LittleEndian.AppendUint64(input[:0], *digest^seed), uint64(len(row.StorageKey)))
			input = append(append(input, row.StorageKey...), row.Value...)
			sum := sha256.Sum256(input)
			*digest = binary.LittleEndian.Uint64(sum[:])
		}
	}
	return summary
}

// FindDifferences returns, in ascending order, the buckets in which rows differs from the summarized ones.
func (s *Summary) FindDifferences(rows rowformat.RowScanner, slots slotmap.Table) (buckets []Bucket) {
	for index, digest := range summarizeRows(rows, slots, s.Seed, len(s.Digests)).Digests {
		if digest != s.Digests[index] {
			buckets = append(buckets, Bucket(index))
		}
	}
	return buckets
}

// WriteBuckets is WriteDifference for the rows of some buckets of summary, which are in ascending order.
func (w *Writer) WriteBuckets(ctx context.Context, summary *Summary, older, newer rowformat.RowScanner, buckets []Bucket) error {
	return w.writeSelectedRows(ctx, older, newer, func(row rowformat.Row) bool {
		_, isSelected := slices.BinarySearch(buckets, summary.getBucket(row))
		return isSelected
	})
}
