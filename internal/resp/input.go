package resp

import (
	"io"
	"sync"
)

const (
	smallBufferSize  = 1 << 10
	pooledBufferSize = 32 << 10
)

var bufferPool = sync.Pool{New: func() any { return new([pooledBufferSize]byte) }}

// input buffers a stream. It keeps only smallBufferSize bytes while traffic is light, borrows a
// pooled buffer while reads fill it, and doubles that for a larger message.
type input struct {
	source     io.Reader
	buffer     []byte
	start, end int // buffer[start:end] is unconsumed
	small      [smallBufferSize]byte
}

func (i *input) getUnconsumed() []byte {
	return i.buffer[i.start:i.end]
}

// computeNextSize returns the size of the buffer that readMore will use.
func (i *input) computeNextSize() int {
	unconsumed := i.getUnconsumed()
	wasFilled := i.end == len(i.buffer) && i.end > 0
	size := smallBufferSize
	if wasFilled || len(unconsumed) > smallBufferSize/2 {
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
	previous, unconsumed := i.buffer, i.getUnconsumed()
	switch size {
	case smallBufferSize:
		i.buffer = i.small[:]
	case pooledBufferSize:
		i.buffer = bufferPool.Get().(*[pooledBufferSize]byte)[:]
	default:
		i.buffer = make([]byte, size)
	}
	copy(i.buffer, unconsumed)
	if len(previous) == pooledBufferSize {
		bufferPool.Put((*[pooledBufferSize]byte)(previous))
	}
}
