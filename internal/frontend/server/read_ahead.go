package server

import (
	"bytes"
	"errors"

	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// A connection keeps reading its socket during a blocking command, since the end of the stream can be behind further
// requests, or inside a TLS record. See journal/bugs/closed-waiter-pops-member.md.

// maxReadAheadBytes bounds the input behind a blocking command that waits.
const maxReadAheadBytes = 32 << 20

const errReadAheadSize = resp.LimitError("OVERLOADED the requests behind this blocking command exceed 32 MiB or the node's memory for client requests" +
	resp.RefusalSuffix)

// readAheadBuffer has the input that was read during a blocking command, and precedes that of the socket.
type readAheadBuffer struct {
	data bytes.Buffer
	// err ends the input after data.
	err error
}

func (b *readAheadBuffer) isEmpty() bool { return b.data.Len() == 0 && b.err == nil }

func (b *readAheadBuffer) Read(buffer []byte) (int, error) {
	if b.data.Len() == 0 {
		return 0, b.err
	}
	size := copy(buffer, b.data.Next(len(buffer)))
	if b.data.Len() == 0 {
		b.data = bytes.Buffer{}
	}
	return size, nil
}

// readAvailableInput moves the socket's input to c.readAhead without waiting. Further input then resumes the reader. It returns
// false if it has stopped at maxBytes, or for lack of memory.
func (c *connection) readAvailableInput(maxBytes int) (isComplete bool) {
	for b := &c.readAhead; b.err == nil && fiber.CanTryRead(c.socket); {
		c.hasPartialRequest.Store(c.requests.HasBufferedInput() || b.data.Len() > 0)
		// The buffer's capacity doubles when it is full.
		if b.data.Len() >= maxBytes || b.data.Len() > 0 && c.checkInputMemory(c.requests.GetBufferSize()+b.data.Len()) != nil {
			return false
		}
		chunk := writeBufferPool.Get().(*[maxBatchBytes]byte)
		size, err := c.socket.TryRead(c.pipeline.reader, chunk[:accountingUnitBytes])
		b.data.Write(chunk[:size])
		writeBufferPool.Put(chunk)
		if c.updateInputMemory(); !errors.Is(err, fiber.ErrNoInput) {
			b.err = err
		} else if size == 0 {
			break
		}
	}
	return true
}
