package server

import (
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// clientInput reads a connection's socket, and maintains its hasPartialRequest, inputWait and inputMemory. It applies
// maxLoginBytes and LoginTimeout until the login, and then ReadTimeout.
type clientInput struct {
	connection *connection
	loginBytes int
	// wasSkipping is set if the previous Read was for the rest of a refused request.
	wasSkipping bool
}

func (i *clientInput) Read(buffer []byte) (int, error) {
	c := i.connection
	c.hasPartialRequest.Store(c.requests.HasBufferedInput() || c.transaction.isOpen || !c.readAhead.isEmpty())
	if c.server.isDraining.Load() && !c.hasTransaction.Load() {
		return 0, io.EOF
	}
	c.updateInputMemory()
	if i.wasSkipping && !c.requests.IsSkipping() && !c.transaction.isLarge() {
		c.inputWait.endWait()
	}
	i.wasSkipping = c.requests.IsSkipping()
	var deadline time.Time
	if c.requests.HasBufferedInput() || c.requests.IsSkipping() || c.transaction.isLarge() {
		deadline = c.beginInputWait()
	}
	if c.getRole() != config.RoleNone {
		i.loginBytes, c.loginDeadline = 0, time.Time{}
		return c.readSocket(buffer, deadline)
	}
	if i.loginBytes == maxLoginBytes {
		if c.identity.account != nil {
			return 0, errLoginRequired
		}
		return 0, errLoginSize
	}
	if c.loginDeadline.IsZero() {
		c.loginDeadline = time.Now().Add(c.server.options.LoginTimeout)
	}
	size, err := c.readSocket(buffer[:min(len(buffer), maxLoginBytes-i.loginBytes)], c.loginDeadline)
	i.loginBytes += size
	return size, err
}

// beginInputWait records that the node waits for the rest of a request, and returns the deadline of the next read.
func (c *connection) beginInputWait() time.Time {
	now := time.Now()
	c.inputWait.beginWait(now.Sub(c.startTime))
	return now.Add(c.server.options.ReadTimeout)
}

// readSocket may return fiber.ErrNoInput if deadline is zero, which it is only between two requests.
func (c *connection) readSocket(buffer []byte, deadline time.Time) (size int, err error) {
	c.publishCommandCount()
	if !c.readAhead.isEmpty() {
		size, err = c.readAhead.Read(buffer)
	} else if !deadline.IsZero() {
		size, err = c.socket.Read(c.pipeline.reader, buffer, deadline)
	} else if size, err = c.socket.TryRead(c.pipeline.reader, buffer); size == 0 {
		if c.hasFilledBuffer = false; errors.Is(err, fiber.ErrNoInput) && fiber.HasPartialRecord(c.socket) {
			return c.readSocket(buffer, c.beginInputWait())
		}
		return 0, err
	}
	c.receivedBytes += uint64(size)
	c.releaseRefusedSlots()
	c.hasFilledBuffer = size == len(buffer)
	c.arrivals.recordRead(size, c.socket.GetBacklogStart(), c.server.options.RequestTimeout-operation.MinExecutionTime, time.Now)
	c.pipeline.reader.SetBacklogged(size == len(buffer) && time.Since(c.arrivals.arrivalTime) > progressAllowance)
	return size, err
}

// countInputBytes returns what inputMemory has with a buffer of requests of bufferSize bytes.
func (c *connection) countInputBytes(bufferSize int) int {
	return bufferSize + c.readAhead.data.Cap() + c.transaction.heldBytes + c.waitBytes
}

func (c *connection) updateInputMemory() {
	c.inputMemory.setHeldBytes(c.countInputBytes(c.requests.GetBufferSize()))
}

// checkInputMemory returns errClientMemory unless the connection may hold its input with a buffer of bufferSize bytes.
func (c *connection) checkInputMemory(bufferSize int) error {
	if !c.inputMemory.canHold(c.countInputBytes(bufferSize), 1) {
		return errClientMemory
	}
	return nil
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

// Read returns io.EOF after stopInput, and drops what arrived meanwhile. The state inputReading lasts from
// a result of fiber.ErrNoInput to the next call.
func (i stoppableInput) Read(buffer []byte) (int, error) {
	if i.state.Load() != inputReading && !i.state.CompareAndSwap(inputDispatching, inputReading) {
		return 0, io.EOF
	}
	size, err := i.source.Read(buffer)
	if size == 0 && errors.Is(err, fiber.ErrNoInput) {
		return 0, err
	}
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

// stopInputOutsideTransaction is stopInput for a waiting reader without WATCH or MULTI.
func (c *connection) stopInputOutsideTransaction() {
	if c.stopWaitingInputUnless(&c.hasTransaction) {
		c.pipeline.closeInput()
	}
}

// stopWaitingInputUnless stops a waiting reader that has not set isExempt. The caller must then call closeInput. The
// pipeline's mutex keeps the reader from dispatching a request and waiting again between the checks.
func (c *connection) stopWaitingInputUnless(isExempt *atomic.Bool) (isStopped bool) {
	c.pipeline.mutex.Lock()
	defer c.pipeline.mutex.Unlock()
	return c.inputState.Load() == inputReading && !isExempt.Load() && c.inputState.CompareAndSwap(inputReading, inputStopped)
}
