package resp

import (
	"io"
	"math/bits"
	"sync"
)

const (
	smallBufferSize  = 1 << 10
	pooledBufferSize = 32 << 10
	// maxSmallInputBytes is the most unconsumed input with which a read uses the small buffer.
	maxSmallInputBytes = smallBufferSize / 2
	// The largest pool has buffers of 2 MiB, which hold a request with one value of the maximum size.
	poolCount = 7
)

// bufferPools[n] holds buffers of pooledBufferSize << n bytes.
var bufferPools [poolCount]sync.Pool

func getPoolIndex(size int) int { return bits.Len(uint(size/pooledBufferSize)) - 1 }

func borrowBuffer(size int) *[]byte {
	if index := getPoolIndex(size); index < poolCount {
		if buffer, isReused := bufferPools[index].Get().(*[]byte); isReused {
			return buffer
		}
	}
	return new(make([]byte, size))
}

func returnBuffer(buffer *[]byte) {
	if index := getPoolIndex(len(*buffer)); index < poolCount {
		bufferPools[index].Put(buffer)
	}
}

// input buffers a stream. It keeps only smallBufferSize bytes while traffic is light, borrows a
// pooled buffer while reads fill it, and doubles that for a larger message.
type input struct {
	source     io.Reader
	buffer     []byte
	start, end int     // buffer[start:end] is unconsumed
	borrowed   *[]byte // buffer, unless that is small
	small      [smallBufferSize]byte
	// isMemoryFull, unless it is nil, keeps the small buffer although reads fill it.
	isMemoryFull func() bool
}

func (i *input) getUnconsumed() []byte {
	return i.buffer[i.start:i.end]
}

// computeNextSize returns the size of the buffer that readMore will use.
func (i *input) computeNextSize() int {
	unconsumed := i.getUnconsumed()
	wasFilled := i.end == len(i.buffer) && i.end > 0
	size := smallBufferSize
	if wasFilled && (i.isMemoryFull == nil || !i.isMemoryFull()) || len(unconsumed) > maxSmallInputBytes {
		size = pooledBufferSize
	}
	for size <= len(unconsumed) {
		size *= 2
	}
	return size
}

// readMore appends at least one byte to the unconsumed bytes, which it may move.
func (i *input) readMore() error {
	unconsumed := i.getUnconsumed()
	if size := i.computeNextSize(); size != len(i.buffer) {
		i.resizeBuffer(size)
	} else if i.start > 0 {
		copy(i.buffer, unconsumed)
	}
	i.start, i.end = 0, len(unconsumed)
	byteCount, err := io.ReadAtLeast(i.source, i.buffer[i.end:], 1)
	i.end += byteCount
	return err
}

// resizeBuffer copies the unconsumed bytes to the start of a buffer of size bytes.
func (i *input) resizeBuffer(size int) {
	previous, unconsumed := i.borrowed, i.getUnconsumed()
	i.borrowed, i.buffer = nil, i.small[:]
	if size != smallBufferSize {
		i.borrowed = borrowBuffer(size)
		i.buffer = *i.borrowed
	}
	copy(i.buffer, unconsumed)
	if previous != nil {
		returnBuffer(previous)
	}
}
