package store

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// unflushedBatch describes a layer in memory.
type unflushedBatch struct {
	header    []byte
	byteCount int
}

func (s *fileStore) Apply(writes []Write, header []byte) {
	s.applySorted(getSortedWrites(writes), header)
}

func (s *fileStore) applySorted(writes []Write, header []byte) {
	g := s.acquireCurrent()
	defer g.releaseReference()
	s.writeMutex.Lock()
	s.applyFillsLocked()
	s.updateTableLocked(writes) // reads the rows as they are before the batch
	g.appendBatch(writes, header)
	s.batchCount.Add(1)
	s.writeMutex.Unlock()
	g.boundUnflushedBatches()
}

// convertWrite sets row to write, whose ReplacedSize must be set.
func convertWrite(write *Write, row *sortedrun.Row) {
	row.Key, row.Value, row.IsDeleted, row.ReplacedSize = write.GetKey(), write.Value, write.IsDeleted, write.ReplacedSize
	if row.ReplacedSize == sortedrun.UnknownSize {
		row.ReplacedSize = sortedrun.MeasureRow(len(row.Key), len(row.Value))
	}
}

// appendBatch adds a layer in memory with a copy of writes, which are sorted.
func (g *generation) appendBatch(writes []Write, header []byte) {
	maxBytes := 0
	for index := range writes {
		maxBytes += sortedrun.ComputeMaxSize(len(writes[index].Key), len(writes[index].Value))
	}
	writer, row := g.memory.NewWriter(len(writes), maxBytes), sortedrun.Row{}
	for index := range writes {
		convertWrite(&writes[index], &row)
		writer.AddRow(&row, writes[index].GetHash())
	}
	layer, byteCount := writer.FinishLayer()
	defer layer.ReleaseReference()
	g.viewMutex.Lock()
	previous := g.view
	g.view = newView(append(previous.layers, layer), previous.fileLayerCount) // Only the current view is appended to.
	g.unflushed = append(g.unflushed, unflushedBatch{bytes.Clone(header), byteCount})
	g.viewMutex.Unlock()
	previous.releaseReference()
}

func (g *generation) measureUnflushedBatches() (batchCount int, byteCount int64) {
	g.viewMutex.Lock()
	defer g.viewMutex.Unlock()
	for index := range g.unflushed {
		byteCount += int64(g.unflushed[index].byteCount)
	}
	return len(g.unflushed), byteCount
}
