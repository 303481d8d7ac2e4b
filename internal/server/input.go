package server

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/resp"
)

// clientInput reads a connection's socket, and maintains its hasPartialRequest. Until the login it applies
// maxLoginBytes and LoginTimeout.
type clientInput struct {
	connection *connection
	requests   *resp.RequestReader // the caller of Read
	loginBytes int
	// loginDeadline is zero after the login.
	loginDeadline time.Time
}

func (i *clientInput) Read(buffer []byte) (int, error) {
	c := i.connection
	c.hasPartialRequest.Store(i.requests.HasBufferedInput())
	if c.server.options.Users == nil || c.identity.account != nil {
		i.loginBytes, i.loginDeadline = 0, time.Time{}
		return c.socket.Read(c.pipeline.reader, buffer, time.Time{})
	}
	if i.loginBytes == maxLoginBytes {
		return 0, errLoginSize
	}
	if i.loginDeadline.IsZero() {
		i.loginDeadline = time.Now().Add(c.server.options.LoginTimeout)
	}
	size, err := c.socket.Read(c.pipeline.reader, buffer[:min(len(buffer), maxLoginBytes-i.loginBytes)], i.loginDeadline)
	i.loginBytes += size
	return size, err
}

// The states of a connection's input.
const (
	inputDispatching int32 = iota // the reader may append requests to the pipeline
	inputReading                  // the reader waits for the socket, and has dispatched every complete request
	inputStopped
)

// stoppableInput is a connection's input, which another goroutine can end between two reads.
type stoppableInput struct {
	source io.Reader
	state  *atomic.Int32
}

// Read returns io.EOF after stopInput, and drops what arrived meanwhile.
func (i stoppableInput) Read(buffer []byte) (int, error) {
	if !i.state.CompareAndSwap(inputDispatching, inputReading) {
		return 0, io.EOF
	}
	size, err := i.source.Read(buffer)
	if !i.state.CompareAndSwap(inputReading, inputDispatching) {
		return 0, io.EOF
	}
	return size, err
}

// stopInput lets the writer finish after the requests that were read.
func (c *connection) stopInput() {
	if c.inputState.Swap(inputStopped) == inputReading {
		c.pipeline.closeInput() // Otherwise the reader does so, at its next read.
	}
}
