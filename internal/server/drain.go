package server

import (
	"context"
	"io"
	"maps"
	"slices"
	"sync/atomic"
)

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

// Drain stops accepting connections and reading requests. It returns once each connection has sent the
// replies to the requests that it had read, followed by the end of the stream. So a request without a
// reply has no effect. Close must follow.
func (s *Server) Drain(ctx context.Context) error {
	s.mutex.Lock()
	s.isClosed = true
	for _, listener := range s.listeners {
		_ = listener.Close() // An open listener would only close what it accepts.
	}
	clients := slices.Collect(maps.Values(s.connections))
	s.mutex.Unlock()
	for _, client := range clients {
		client.stopInput()
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for _, client := range clients {
			client.pipeline.writer.Wait()
		}
	}()
	select {
	case <-finished:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
