package sortedrun

import (
	"bytes"
	"sync"
)

const (
	// chunkSize is that of a reusable chunk. The offset of a block in memory is its chunk's index times that, plus its start there.
	chunkSize = 64 << 10
	// memoryBlockSize is small, because a scan seeks in every batch since the last flush.
	memoryBlockSize = 1 << 10
	// layersPerGroup consecutive layers share a second filter, so that a point read probes few.
	layersPerGroup = 16
)

// ChunkPool reuses the memory of released layers. The zero value is empty.
type ChunkPool struct {
	mutex  sync.Mutex
	chunks [][]byte
}

// Clear leaves the unused memory to the garbage collector.
func (p *ChunkPool) Clear() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.chunks = nil
}

func (p *ChunkPool) acquireChunk(capacity int) (chunk []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	last := len(p.chunks) - 1
	if capacity != chunkSize || last < 0 {
		return make([]byte, 0, capacity)
	}
	chunk, p.chunks[last], p.chunks = p.chunks[last], nil, p.chunks[:last]
	return chunk[:0]
}

func (p *ChunkPool) returnChunks(chunks [][]byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, chunk := range chunks {
		if cap(chunk) == chunkSize {
			p.chunks = append(p.chunks, chunk)
		}
	}
}

// MemoryStack builds the consecutive layers in memory of one stack. Only its ChunkPool is safe for concurrent use.
type MemoryStack struct {
	ChunkPool
	groupHashes []keyHash
	layerCount  int
}

// MemoryWriter builds a layer in memory.
type MemoryWriter struct {
	stack          *MemoryStack
	run            *run
	filter         keyFilter
	chunk          []byte
	remainingBytes int
	// These are offsets in chunk.
	blockStart, lastKeyStart, lastKeyEnd int
}

// NewWriter returns a writer of rowCount rows, for which the results of ComputeMaxSize sum to maxBytes.
func (s *MemoryStack) NewWriter(rowCount, maxBytes int) MemoryWriter {
	index := runIndex{fences: make([]fence, 0, 1+maxBytes/memoryBlockSize)}
	return MemoryWriter{stack: s, run: &run{runIndex: index, pool: &s.ChunkPool}, filter: newKeyFilter(rowCount), remainingBytes: maxBytes}
}

// AddRow copies row, whose key has the rowkey.HashKey hash. Keys must be strictly ascending.
func (w *MemoryWriter) AddRow(row *Row, hash uint64) {
	maxSize := ComputeMaxSize(len(row.Key), len(row.Value))
	if len(w.chunk)+maxSize > cap(w.chunk) || len(w.chunk)-w.blockStart >= memoryBlockSize {
		w.startBlock(row.Key, maxSize)
	}
	end := len(appendRow(w.chunk, row))
	w.chunk, w.lastKeyEnd, w.remainingBytes = w.chunk[:end], end, w.remainingBytes-maxSize
	if !row.IsDeleted {
		w.lastKeyEnd -= len(row.Value)
	}
	w.lastKeyStart = w.lastKeyEnd - len(row.Key)
	w.filter.addHash(keyHash(hash))
	w.stack.groupHashes = append(w.stack.groupHashes, keyHash(hash))
}

func (w *MemoryWriter) startBlock(firstKey []byte, maxRowSize int) {
	w.finishBlock()
	w.run.startBlock(w.chunk[w.lastKeyStart:w.lastKeyEnd], firstKey)
	if len(w.chunk)+maxRowSize > min(cap(w.chunk), chunkSize) {
		capacity := min(w.remainingBytes, chunkSize)
		if maxRowSize > chunkSize/4 {
			capacity = maxRowSize
		}
		w.chunk = w.run.pool.acquireChunk(capacity)
		w.run.chunks = append(w.run.chunks, w.chunk)
	}
	w.blockStart = len(w.chunk)
}

func (w *MemoryWriter) finishBlock() {
	if r := w.run; len(r.fences) > 0 {
		r.fences[len(r.fences)-1].extent = extent{uint32((len(r.chunks)-1)*chunkSize + w.blockStart), uint32(len(w.chunk) - w.blockStart)}
	}
}

// FinishLayer returns the rows, and the size of their memory.
func (w *MemoryWriter) FinishLayer() (layer *Layer, byteCount int) {
	var runs []*run
	if w.finishBlock(); len(w.run.fences) > 0 {
		runs, w.run.lastKey = []*run{w.run}, bytes.Clone(w.chunk[w.lastKeyStart:w.lastKeyEnd])
	}
	for _, chunk := range w.run.chunks {
		byteCount += cap(chunk)
	}
	layer, s := newLayer(runs, nil), w.stack
	if layer.filter, s.layerCount = w.filter, s.layerCount+1; s.layerCount%layersPerGroup == 0 {
		if layer.groupFilter = buildKeyFilter(s.groupHashes); 4*len(s.groupHashes) < cap(s.groupHashes) {
			s.groupHashes = nil
		}
		s.groupHashes = s.groupHashes[:0]
	}
	return layer, byteCount + w.run.countIndexBytes() + layer.filter.getSize() + layer.groupFilter.getSize()
}

func (r *run) getMemoryBlock(e extent) []byte {
	start := e.offset % chunkSize
	return r.chunks[e.offset/chunkSize][start : start+e.size]
}
