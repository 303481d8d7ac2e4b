package sortedrun

import (
	"bytes"
	"sync"

	"github.com/vurelia/onetrip/internal/platform/cacheline"
)

// maxReadSize bounds the consecutive blocks of one read. A cursor starts with one block, and doubles its reads.
const maxReadSize = 128 << 10

// readBuffers alternate, so that a row stays valid while its cursor advances once.
type readBuffers [2][]byte

var readBufferPool = sync.Pool{New: func() any { return new(readBuffers) }}

// cursor iterates over the rows of a layer. It must end with releaseBuffers.
type cursor struct {
	blockReader
	runs           []*run // starts with the current one, and is empty after the last row
	nextBlockIndex int
	// readAhead has the bytes of the file from that block on.
	readAhead []byte
	readSize  uint32
	buffers   *readBuffers
}

func (c *cursor) isValid() bool { return len(c.runs) > 0 }

// seekInBlock moves to the first row at or above key in the block of runs[0] that can have key, and reports whether there is one.
func (c *cursor) seekInBlock(runs []*run, key []byte) (isFound bool, err error) {
	if blockIndex := runs[0].findBlock(key); !c.isValid() || c.runs[0] != runs[0] || c.nextBlockIndex != blockIndex+1 {
		c.runs, c.nextBlockIndex, c.readAhead, c.readSize = runs, blockIndex, nil, 0
		if err := c.loadBlock(); err != nil {
			return false, err
		}
		cacheline.PrefetchSlice(c.block)
	} else if bytes.Compare(c.getKey(), key) >= 0 {
		c.valueEnd = 0
	}
	for c.hasNext() {
		if err := c.advance(); err != nil || bytes.Compare(c.getKey(), key) >= 0 {
			return err == nil, err
		}
	}
	return false, nil
}

// advance moves to the next row.
func (c *cursor) advance() error {
	if !c.hasNext() {
		if c.nextBlockIndex == len(c.runs[0].fences) {
			if c.runs, c.nextBlockIndex = c.runs[1:], 0; !c.isValid() {
				return nil
			}
		}
		if err := c.loadBlock(); err != nil {
			return err
		}
	}
	if !c.readNext() {
		return c.runs[0].file.newCorruptionError("a block with a malformed row", c.runs[0].fences[c.nextBlockIndex-1].offset)
	}
	return nil
}

func (c *cursor) loadBlock() (err error) {
	r := c.runs[0]
	fences := r.fences[c.nextBlockIndex:]
	if c.nextBlockIndex, c.valueEnd = c.nextBlockIndex+1, 0; r.file == nil {
		c.block = r.getMemoryBlock(fences[0].extent)
		return nil
	}
	if len(c.readAhead) == 0 {
		if err := c.readBlocks(r.file, fences); err != nil {
			return err
		}
	}
	c.block, err = r.file.verifyBytes(c.readAhead[:fences[0].size], fences[0].offset)
	c.readAhead = c.readAhead[fences[0].size:]
	return err
}

// readBlocks fills readAhead with at least the first of fences.
func (c *cursor) readBlocks(file *rowFile, fences []fence) (err error) {
	blocks := fences[0].extent
	for _, next := range fences[1:] {
		if int64(next.offset) != blocks.getEnd() || next.getEnd()-int64(blocks.offset) > int64(c.readSize) {
			break
		}
		blocks.size += next.size
	}
	if c.buffers == nil {
		c.buffers = readBufferPool.Get().(*readBuffers)
	}
	c.buffers[0], c.buffers[1] = c.buffers[1], c.buffers[0]
	c.readSize = min(2*max(c.readSize, blocks.size), maxReadSize)
	c.readAhead, err = file.readBytes(blocks, &c.buffers[0])
	return err
}

func (c *cursor) releaseBuffers() {
	if c.buffers != nil {
		readBufferPool.Put(c.buffers)
		c.buffers = nil
	}
}
