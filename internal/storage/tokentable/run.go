package tokentable

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// The encoding of a run is its blocks, its trailer, and the trailer's size in 4 bytes. A block is records, each a
// length-prefixed key and value. An empty value is a tombstone. Each block and the trailer end with a CRC-32C.
const (
	targetBlockSize = 4 << 10
	footerSize      = 4
)

// run is an immutable sequence of records in key order.
type run struct {
	segment *segment
	// sequence orders the runs of a segment. The last record of a key overrides the others.
	sequence uint64
	// fences has the first key of each block, and then the last key and the end of the last block. The bytes before
	// the first block are the runs that this one replaces.
	fences []fence
	// data is the encoding of a run in memory. If it is nil, the encoding is at fileOffset in the segment's file.
	data       []byte
	fileOffset uint64
}

type fence struct {
	prefix keyPrefix
	offset uint64
}

// keyPrefix is the first 8 bytes of a key, padded with zeros. They include the slot and the hash prefix.
type keyPrefix uint64

func getPrefix(key []byte) keyPrefix {
	var padded [8]byte
	copy(padded[:], key)
	return keyPrefix(binary.BigEndian.Uint64(padded[:]))
}

// trailer is all that Open reads of a run.
type trailer struct {
	fences []fence
	hashes []uint64 // of the keys
}

func (t *trailer) serializeFields(c *codec.Coder) {
	codec.Slice(c, &t.fences, func(c *codec.Coder, f *fence) {
		codec.Fixed(c, &f.prefix)
		codec.Unsigned(c, &f.offset)
	})
	codec.Slice(c, &t.hashes, codec.Fixed)
	if len(t.fences) < 2 {
		c.Fail("run has %d fences", len(t.fences))
	}
}

// runBuilder encodes a run from at least one record.
type runBuilder struct {
	trailer
	data        []byte
	blockOffset int
	// replacedSize is added to the offset of each fence.
	replacedSize uint64
	lastPrefix   keyPrefix
}

func (b *runBuilder) addRecord(key, value []byte) {
	// A large record has a block of its own, so that a merge holds only one such block at a time.
	if size := len(b.data) - b.blockOffset; size > 0 && size+len(key)+len(value) > targetBlockSize {
		b.finishBlock()
	}
	if b.lastPrefix = getPrefix(key); len(b.data) == b.blockOffset {
		b.fences = append(b.fences, fence{b.lastPrefix, b.replacedSize + uint64(b.blockOffset)})
	}
	b.hashes = append(b.hashes, xxhash.Sum64(key))
	b.data = append(binary.AppendUvarint(b.data, uint64(len(key))), key...)
	b.data = append(binary.AppendUvarint(b.data, uint64(len(value))), value...)
}

func (b *runBuilder) finishBlock() {
	b.data = binary.LittleEndian.AppendUint32(b.data, crc32.Checksum(b.data[b.blockOffset:], diskfile.ChecksumTable))
	b.blockOffset = len(b.data)
}

// finishRun completes data.
func (b *runBuilder) finishRun() {
	b.finishBlock()
	trailerOffset := len(b.data)
	b.fences = append(b.fences, fence{b.lastPrefix, b.replacedSize + uint64(trailerOffset)})
	encoder := codec.NewEncoder(b.data)
	b.serializeFields(encoder)
	b.data = encoder.GetBytes()
	b.finishBlock()
	b.data = binary.LittleEndian.AppendUint32(b.data, uint32(len(b.data)-trailerOffset))
}

// clearBuilder keeps the capacity of the slices.
func (b *runBuilder) clearBuilder() {
	*b = runBuilder{trailer: trailer{b.fences[:0], b.hashes[:0]}, data: b.data[:0]}
}

// readBytes returns the bytes of the encoding from start to end, in *buffer if they are in the file.
func (r *run) readBytes(start, end uint64, buffer *[]byte) ([]byte, error) {
	switch {
	case start > end:
		return nil, fmt.Errorf("%w: %s has a length beyond offset %d", ErrCorrupted, r.segment.path, end)
	case r.data != nil:
		return r.data[start:end], nil
	case uint64(cap(*buffer)) < end-start:
		*buffer = make([]byte, end-start+targetBlockSize/8)
	}
	content := (*buffer)[:end-start]
	return content, readFile(r.segment.fileSystem, r.segment.path, content, r.fileOffset+start)
}

// readVerified is readBytes for a range that ends with a checksum, which it removes.
func (r *run) readVerified(start, end uint64, buffer *[]byte) ([]byte, error) {
	content, err := r.readBytes(start, end, buffer)
	if err != nil {
		return nil, err
	}
	size := len(content) - crc32.Size
	if size <= 0 || crc32.Checksum(content[:size], diskfile.ChecksumTable) != binary.LittleEndian.Uint32(content[size:]) {
		return nil, fmt.Errorf("%w: %s has a checksum mismatch at offset %d", ErrCorrupted, r.segment.path, r.fileOffset+start)
	}
	return content[:size], nil
}

func (r *run) readBlock(blockIndex int, buffer *[]byte) ([]byte, error) {
	return r.readVerified(r.fences[blockIndex].offset, r.fences[blockIndex+1].offset, buffer)
}

// loadTrailer sets the fences and fileOffset of a run whose encoding ends at end, and returns its hashes.
func (r *run) loadTrailer(end uint64, buffer *[]byte) (hashes []uint64, err error) {
	footer, err := r.readBytes(end-footerSize, end, buffer)
	if err != nil {
		return nil, err
	}
	start := end - footerSize - uint64(binary.LittleEndian.Uint32(footer))
	encoded, err := r.readVerified(start, end-footerSize, buffer)
	if err != nil {
		return nil, err
	}
	var loaded trailer
	decoder := codec.NewDecoder(encoded)
	loaded.serializeFields(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("%w: %s: %w", ErrCorrupted, r.segment.path, err)
	}
	r.fences = loaded.fences
	r.fileOffset = start - r.fences[r.getBlockCount()].offset
	return loaded.hashes, nil
}

// getStoredSize returns the size of the blocks.
func (r *run) getStoredSize() uint64 { return r.fences[r.getBlockCount()].offset - r.fences[0].offset }

func (r *run) getBlockCount() int { return len(r.fences) - 1 }

// findBlocks returns the range of the blocks that may hold a key with a prefix from first through last.
func (r *run) findBlocks(first, last keyPrefix) (startIndex, endIndex int) {
	startIndex = sort.Search(r.getBlockCount(), func(index int) bool { return r.fences[index+1].prefix >= first })
	return startIndex, sort.Search(r.getBlockCount(), func(index int) bool { return r.fences[index].prefix > last })
}

// splitRecord returns the first record of a verified block, and the rest.
func splitRecord(block []byte) (key, value, rest []byte) {
	decoder := codec.NewDecoder(block)
	codec.Bytes(decoder, &key)
	codec.Bytes(decoder, &value)
	return key, value, decoder.GetBytes()
}

// blockCache has the block that was last read from each run's file, which lookups in key order need again. A nil one keeps none.
type blockCache map[*run]cachedBlock

type cachedBlock struct {
	index int
	data  []byte
}

func (c blockCache) readBlock(r *run, index int) (data []byte, err error) {
	if cached, isCached := c[r]; isCached && cached.index == index {
		return cached.data, nil
	}
	if data, err = r.readBlock(index, new([]byte)); err == nil && c != nil && len(data) <= 2*targetBlockSize {
		c[r] = cachedBlock{index, data}
	}
	return data, err
}

// findRecord returns a value that the caller must not modify.
func (r *run) findRecord(key []byte, blocks blockCache) (value []byte, isFound bool, err error) {
	var storedKey []byte
	prefix := getPrefix(key)
	for blockIndex, endIndex := r.findBlocks(prefix, prefix); blockIndex < endIndex; blockIndex++ {
		block, err := blocks.readBlock(r, blockIndex)
		if err != nil {
			return nil, false, err
		}
		for isCandidate := bytes.Contains(block, key); isCandidate && len(block) > 0; {
			if storedKey, value, block = splitRecord(block); bytes.Equal(storedKey, key) {
				return value, true, nil
			}
		}
	}
	return nil, false, nil
}
