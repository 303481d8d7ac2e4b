package server

import (
	"errors"
	"io"
	"os"
	"time"

	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// This file ends a connection without losing a reply. Input at a closed socket resets the connection, which destroys
// the replies that the kernel has not delivered. See journal/bugs/drain-discards-replies.md.

const (
	// lingerTimeout is how long a client that has every reply must be silent before its socket is closed.
	lingerTimeout = time.Second
	// deliveryPollInterval is the period of the checks of hasDeliveredReplies.
	deliveryPollInterval = 50 * time.Millisecond
	// discardChunkBytes is the input between two such checks, for a client that never pauses.
	discardChunkBytes = 32 << 10
)

// closeAfterReplies follows the last request. A client that only closes its sending side still gets every reply.
func (c *connection) closeAfterReplies() {
	c.writes.socket.Store(nil)
	c.flushDeferredReplies()
	c.requests, c.readAhead, c.transaction = nil, readAheadBuffer{}, transaction{}
	c.closeSubscriber()
	c.inputMemory.setHeldBytes(0)
	c.pipeline.closeInput()
	c.discardInput()
	for !c.isWriterFinished.Load() {
		c.pipeline.reader.Suspend()
	}
	c.abortConnection()
}

// discardInput reads until the client has its replies or closes, and at most for WriteTimeout after the writer has
// finished and the client last acknowledged a byte. It runs beside the writer, since a client may write its whole
// pipeline before it reads. A client that has stalled, or has not logged in, gets only lingerTimeout.
func (c *connection) discardInput() {
	timeout := c.server.options.WriteTimeout
	if c.hasReadTimedOut || c.server.options.Users != nil && c.identity.account == nil {
		timeout = lingerTimeout
	}
	var pollTime time.Time
	undeliveredBytes := 0
	input := fiber.Reader{Socket: c.socket, Fiber: c.pipeline.reader, GetDeadline: func() time.Time { return pollTime }}
	for deadline := time.Now().Add(timeout); time.Until(deadline) > 0; {
		pollTime = time.Now().Add(deliveryPollInterval)
		size, err := io.CopyN(io.Discard, input, discardChunkBytes)
		if size > 0 {
			c.lastDiscardAge.Store(int64(time.Since(c.startTime)))
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) || c.hasDeliveredReplies() {
			return
		}
		previousBytes := undeliveredBytes
		if undeliveredBytes = fiber.CountUndeliveredBytes(c.socket); undeliveredBytes != previousBytes || !c.isWriterFinished.Load() {
			deadline = time.Now().Add(timeout)
		}
	}
}

// hasDeliveredReplies reports whether the socket can be closed without loss. Any goroutine may call it.
func (c *connection) hasDeliveredReplies() bool {
	silenceDuration := time.Since(c.startTime) - time.Duration(max(c.lastReplyAge.Load(), c.lastDiscardAge.Load()))
	// An idle client that has vanished never acknowledges the closing bytes.
	return c.isWriterFinished.Load() && silenceDuration >= lingerTimeout && fiber.CountUndeliveredBytes(c.socket) <= fiber.CountClosingBytes(c.socket)
}

// abortConnection closes the socket. If that drops a reply, the client gets a reset instead of the end of the stream.
func (c *connection) abortConnection() {
	if c.pipeline.abortRequests(); c.pipeline.hasUnsentReplies() {
		fiber.EnableResetAtClose(c.socket)
	}
	_ = c.socket.Close()
}
