package sortedrun

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

// Reader reads single rows of a stack of layers. It keeps the last block of each layer in files, which makes
// neighboring keys cheap, most of all in ascending order. It must end with Close.
type Reader struct {
	// Layers, oldest first, has those in files before those in memory.
	Layers      []*Layer
	fileCursors []cursor // parallel to the first layers
	// prefetchedBlock is the last one of PrefetchRow, which neighboring keys share.
	prefetchedBlock *fence
}

// Close frees the blocks.
func (r *Reader) Close() {
	for index := range r.fileCursors {
		r.fileCursors[index].releaseBuffers()
	}
}

// FindRow returns the newest version of key, which is valid until the next call. No call may follow an error.
func (r *Reader) FindRow(key []byte) (row Row, isFound bool, err error) {
	hash, memoryHash := hashKey(key), keyHash(rowkey.HashKey(key))
	bits, memoryBits := hash.getBits(), memoryHash.getBits()
	for index := len(r.Layers) - 1; index >= 0; index-- {
		l := r.Layers[index]
		if first := index + 1 - layersPerGroup; l.groupFilter.excludesHash(memoryHash, memoryBits) && first >= 0 && r.Layers[first].isInMemory() {
			index = first
			continue
		}
		if l.filter.excludesHash(memoryHash, memoryBits) || bytes.Compare(key, l.from) < 0 {
			continue
		}
		if runs := l.skipRunsBelow(key); len(runs) > 0 && !runs[0].getFilter().excludesHash(hash, bits) {
			if isFound, err = r.searchLayer(index, runs, key, &row); isFound || err != nil {
				break
			}
		}
	}
	return row, isFound, err
}

// PrefetchRow starts the reads from disk that FindRow will probably need for key, and does not wait for them.
// One goroutine can thus keep many reads in flight.
func (r *Reader) PrefetchRow(key []byte) {
	hash := hashKey(key)
	bits := hash.getBits()
	for _, l := range slices.Backward(r.Layers) {
		runs := l.skipRunsBelow(key)
		if l.isInMemory() || len(runs) == 0 || bytes.Compare(key, l.from) < 0 || runs[0].getFilter().excludesHash(hash, bits) {
			continue
		}
		if block := &runs[0].fences[runs[0].findBlock(key)]; block != r.prefetchedBlock {
			runs[0].file.prefetchBytes(block.extent)
			r.prefetchedBlock = block
		}
		if len(runs[0].getFilter()) > 0 { // The run almost certainly has key.
			return
		}
	}
}

// searchLayer sets row if the first of runs, which are those of Layers[index], has key.
func (r *Reader) searchLayer(index int, runs []*run, key []byte, row *Row) (isFound bool, err error) {
	c := new(cursor)
	if runs[0].file != nil {
		r.fileCursors = append(r.fileCursors, make([]cursor, max(index+1-len(r.fileCursors), 0))...)
		c = &r.fileCursors[index]
	}
	if isFound, err = c.seekInBlock(runs, key); !isFound || !bytes.Equal(c.getKey(), key) {
		return false, err
	}
	if c.loadRow(row); row.isExternal {
		err = runs[0].file.loadValue(row, &c.buffers[1])
	}
	return true, err
}
