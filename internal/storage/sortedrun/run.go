package sortedrun

import (
	"bytes"
	"sort"
	"sync/atomic"
	"unsafe"

	"github.com/vurelia/onetrip/internal/platform/codec"
)

// extent locates a block or an external value. In a file it includes the checksum.
type extent struct{ offset, size uint32 }

const encodedExtentSize = 8

func (e extent) getEnd() int64 { return int64(e.offset) + int64(e.size) }

// fence describes a block. Its key, which ends at keyEnd in fenceKeys, is above the keys of all earlier blocks and not above its own.
type fence struct {
	extent
	keyEnd uint32
}

// runIndex is the part of a run that is always in memory. A file has it as its trailer.
type runIndex struct {
	fences    []fence // not empty
	fenceKeys []byte
	lastKey   []byte
	filter    keyFilter
	// garbageBytes is the size of the run's tombstones, and of the versions that its rows replace.
	garbageBytes uint64
}

func (x *runIndex) serializeFields(c *codec.Coder) {
	codec.Bytes(c, &x.fenceKeys)
	codec.Bytes(c, &x.lastKey)
	var keyStart uint32
	codec.Slice(c, &x.fences, func(c *codec.Coder, f *fence) {
		codec.Unsigned(c, &f.offset)
		codec.Unsigned(c, &f.size)
		if codec.Unsigned(c, &f.keyEnd); f.keyEnd < keyStart || int(f.keyEnd) > len(x.fenceKeys) {
			c.Fail("fence key from %d to %d is outside the %d bytes of keys", keyStart, f.keyEnd, len(x.fenceKeys))
		}
		keyStart = f.keyEnd
	})
	codec.Slice(c, (*[]uint64)(&x.filter), codec.Fixed)
	if codec.Unsigned(c, &x.garbageBytes); len(x.fences) == 0 {
		c.Fail("run has no block")
	}
}

// startBlock adds a fence with an empty extent. previousKey is the last key of the previous block, if there is one.
func (x *runIndex) startBlock(previousKey, firstKey []byte) {
	if len(x.fences) > 0 {
		sharedSize := 0
		for sharedSize < len(previousKey) && previousKey[sharedSize] == firstKey[sharedSize] {
			sharedSize++
		}
		firstKey = firstKey[:sharedSize+1]
	}
	x.fenceKeys = append(x.fenceKeys, firstKey...)
	x.fences = append(x.fences, fence{keyEnd: uint32(len(x.fenceKeys))})
}

func (x *runIndex) getFirstKey() []byte { return x.fenceKeys[:x.fences[0].keyEnd] }

// findBlock returns the index of the only block that can have key.
func (x *runIndex) findBlock(key []byte) int {
	return sort.Search(len(x.fences)-1, func(index int) bool {
		return bytes.Compare(x.fenceKeys[x.fences[index].keyEnd:x.fences[index+1].keyEnd], key) > 0
	})
}

func (x *runIndex) countIndexBytes() int {
	return len(x.fences)*int(unsafe.Sizeof(fence{})) + len(x.fenceKeys)
}

// run is an immutable sequence of blocks, either in file or in chunks.
type run struct {
	runIndex
	// liveFilter replaces the filter of runIndex once a file is complete. LimitFilters clears it.
	liveFilter atomic.Pointer[keyFilter]
	file       *rowFile
	chunks     [][]byte
	pool       *ChunkPool
	// layerCount counts the layers that have the run. The last one frees it.
	layerCount atomic.Int32
}

func (r *run) publishFilter() {
	r.liveFilter.Store(new(r.filter))
	r.filter = nil
}

// getFilter returns an empty filter, which matches every key, if the run has none.
func (r *run) getFilter() keyFilter {
	if filter := r.liveFilter.Load(); filter != nil {
		return *filter
	}
	return nil
}

func (r *run) releaseReference() {
	switch {
	case r.layerCount.Add(-1) > 0:
	case r.file != nil:
		r.file.releaseFile()
	default:
		r.pool.returnChunks(r.chunks)
	}
}
