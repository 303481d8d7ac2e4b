package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"math/bits"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	// A chunk is the rows of one request. It is full once their sizes, plus chunkRowCost for each, reach
	// chunkCost. The cuts are part of the job format, because a resumed job must repeat them.
	chunkRowCost = 256
	chunkCost    = 1 << 20
	// The chunks in flight cost at most costPerPartition for each partition, which covers a wide-area
	// round trip at the nodes' rate limit, and are at most maxChunksInFlight. Further ones wait.
	costPerPartition  = 16 * chunkCost
	maxChunksInFlight = 128
)

// chunk is an encoded row stream.
type chunk struct {
	stream         []byte
	cost, keyCount int
	firstSlot      uint16
	// RowConditions get their Fence from the uploader.
	command.RowConditions
}

// chunkBuilder encodes rows into chunks. The zero value is empty.
type chunkBuilder struct {
	chunk
	buffer *bytes.Buffer
	writer *rowstream.Writer
}

// addRow copies row into the chunk, and reports whether that is full.
func (b *chunkBuilder) addRow(row rowformat.Row) (isFull bool) {
	if b.writer == nil {
		b.buffer, b.firstSlot = new(bytes.Buffer), row.GetSlot()
		b.writer = rowstream.NewWriter(b.buffer, rowstream.Header{SlotRange: rowstream.AllSlots})
	}
	_ = b.writer.WriteRow(row) // A bytes.Buffer never fails.
	if row.IsKey() {
		b.keyCount++
	}
	b.cost += row.GetSize() + chunkRowCost
	return b.cost >= chunkCost
}

func (b *chunkBuilder) isEmpty() bool { return b.writer == nil }

// takeChunk returns the chunk, which must not be empty, and empties the builder.
func (b *chunkBuilder) takeChunk() chunk {
	_ = b.writer.Close()
	taken := b.chunk
	taken.stream, *b = b.buffer.Bytes(), chunkBuilder{}
	return taken
}

// splitIntoChunks returns rows in chunks.
func splitIntoChunks(rows []rowformat.Row) (chunks []chunk) {
	var builder chunkBuilder
	for index, row := range rows {
		if builder.addRow(row) || index == len(rows)-1 {
			chunks = append(chunks, builder.takeChunk())
		}
	}
	return chunks
}

// writeChunk stores a chunk at most once for write.ID, and returns the number of existing keys that were kept.
func (c *cluster) writeChunk(ctx context.Context, write admin.RowWrite, written chunk) (keptCount int64, err error) {
	write.FirstSlot = written.firstSlot
	err = c.retryRequest(ctx, func(ctx context.Context, client admin.Client, activity io.Writer) (err error) {
		keptCount, err = client.WriteRows(ctx, write, written.stream, activity)
		return err
	})
	return keptCount, err
}

// uploader writes chunks concurrently. The first failure cancels its context.
type uploader struct {
	*errgroup.Group
	ctx      context.Context
	cluster  *cluster
	mode     command.RowMode
	fence    command.Fence
	speed    float64
	capacity int64
	inFlight *semaphore.Weighted
}

func (c *cluster) newUploader(ctx context.Context, fence command.Fence, mode command.RowMode) *uploader {
	capacity := min(int64(float64(c.target.PartitionCount*costPerPartition)*max(c.Speed, 1)), maxChunksInFlight*chunkCost)
	u := &uploader{cluster: c, mode: mode, fence: fence, speed: c.Speed, capacity: capacity, inFlight: semaphore.NewWeighted(capacity)}
	u.Group, u.ctx = errgroup.WithContext(ctx)
	return u
}

// startChunk waits for capacity and starts to write a chunk. It calls onWritten after a success.
func (u *uploader) startChunk(id string, written chunk, onWritten func(keptCount int64)) error {
	weight := min(max(int64(written.cost), u.capacity/maxChunksInFlight), u.capacity)
	if err := u.inFlight.Acquire(u.ctx, weight); err != nil {
		return err
	}
	u.Go(func() error {
		defer u.inFlight.Release(weight)
		write := admin.RowWrite{ID: id, Mode: u.mode, RowConditions: written.RowConditions, Speed: u.speed}
		write.Fence = u.fence
		keptCount, err := u.cluster.writeChunk(u.ctx, write, written)
		if err == nil {
			onWritten(keptCount)
		}
		return err
	})
	return nil
}

// writeRows stores rows, which have distinct storage keys, in chunks whose IDs start with id.
func (c *cluster) writeRows(ctx context.Context, fence command.Fence, id string, rows []rowformat.Row) error {
	return c.writeRowsInMode(ctx, fence, command.RowModeOverwrite, id, rows)
}

func (c *cluster) writeRowsInMode(ctx context.Context, fence command.Fence, mode command.RowMode, id string, rows []rowformat.Row) error {
	u, chunks := c.newUploader(ctx, fence, mode), splitIntoChunks(rows)
	var err error
	for _, index := range getInterleavedOrder(len(chunks)) {
		if err = u.startChunk(fmt.Sprintf("%s/%d", id, index), chunks[index], func(int64) {}); err != nil {
			break
		}
	}
	return cmp.Or(u.Wait(), err)
}

// getInterleavedOrder returns the indexes below count in bit-reversed order. Any few consecutive ones lie
// far apart, so work that is sorted by slot reaches all partitions at once.
func getInterleavedOrder(count int) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(bits.Reverse(uint(a)), bits.Reverse(uint(b))) })
	return indexes
}
