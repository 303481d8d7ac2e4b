package bench

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/history"
)

const (
	// A request beyond either bound of a connection goes to another node or fails as failureNotSent.
	maxPendingCount = 8192
	maxOutputSize   = 8 << 20

	redialInterval = 100 * time.Millisecond
)

// connection is a pipelined connection that reconnects after a failure.
type connection struct {
	run         *run
	site        *site
	node        *node
	pool        *pool
	wakeups     chan struct{}
	isConnected atomic.Bool // changes under mutex

	mutex       sync.Mutex
	client      loadSocket
	hasTimedOut bool
	isWriting   bool // the writer has taken commands that the socket has not
	output      []byte
	// requests[head:unsent] await their replies, and output ends with the commands of requests[unsent:].
	requests     []request
	head, unsent int
}

func (c *connection) queueRequest(next *request, command []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.isConnected.Load() || len(c.requests)-c.head >= maxPendingCount || len(c.output) >= maxOutputSize {
		return false
	}
	if c.head > 0 && c.head >= len(c.requests)/2 {
		c.requests = c.requests[:copy(c.requests, c.requests[c.head:])]
		c.head, c.unsent = 0, c.unsent-c.head
	}
	c.requests = append(c.requests, *next)
	c.output = append(c.output, command...)
	return true
}

// flushCommands writes the queued commands at once if the socket takes them, which saves waking the writer.
func (c *connection) flushCommands() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isConnected.Load() && !c.isWriting {
		c.markSentLocked()
		c.output = c.output[:copy(c.output, c.output[c.client.tryWrite(c.output):])]
	}
	if len(c.output) > 0 {
		c.wakeWriter()
	}
}

func (c *connection) markSentLocked() {
	for now := c.run.getElapsed(); c.unsent < len(c.requests); c.unsent++ {
		c.requests[c.unsent].Call = now
	}
}

func (c *connection) wakeWriter() {
	select {
	case c.wakeups <- struct{}{}:
	default:
	}
}

func (c *connection) hasPendingRequests() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.head < len(c.requests)
}

// enforceTimeout closes the socket if the oldest request has waited longer than ReplyTimeout.
func (c *connection) enforceTimeout() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.head < c.unsent && c.run.getElapsed()-c.requests[c.head].Call > c.run.ReplyTimeout {
		c.hasTimedOut = true
		c.client.closeSocket()
	}
}

// maintainSocket serves one socket after another until ctx ends.
func (c *connection) maintainSocket(ctx context.Context) {
	for {
		dialed := c.dialNode(ctx)
		if dialed == nil {
			return
		}
		c.serveSocket(dialed)
		if ctx.Err() == nil {
			c.site.statistics.addDisconnect()
		}
	}
}

// dialNode retries until the node answers, or returns nil once ctx ends.
func (c *connection) dialNode(ctx context.Context) loadSocket {
	c.node.dialSemaphore <- struct{}{}
	defer func() { <-c.node.dialSemaphore }()
	for {
		dialed, err := c.run.dialLoadSocket(ctx, c.node)
		c.node.isDown.Store(err != nil)
		if err == nil || timer.SleepFor(ctx, redialInterval) != nil {
			return dialed
		}
	}
}

// serveSocket returns after the socket has failed and every request on it has been recorded.
func (c *connection) serveSocket(dialed loadSocket) {
	c.mutex.Lock()
	c.client, c.hasTimedOut = dialed, false
	c.isConnected.Store(true)
	c.mutex.Unlock()
	c.pool.connectedCount.Add(1)

	var writer sync.WaitGroup
	writer.Go(func() { c.writeCommands(dialed) })
	err := c.readReplies(dialed)
	if _, isNetworkError := errors.AsType[net.Error](err); !isNetworkError && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		c.run.findings.addFinding(history.VerdictFailed, c.node.address+": "+err.Error())
	}

	c.pool.connectedCount.Add(-1)
	c.mutex.Lock()
	c.isConnected.Store(false)
	abandoned, cause := c.requests[c.head:], failureDisconnect
	if c.hasTimedOut {
		cause = failureTimeout
	}
	c.requests, c.output, c.head, c.unsent = nil, nil, 0, 0
	c.mutex.Unlock()
	dialed.closeSocket()
	c.wakeWriter()
	writer.Wait()
	for index := range abandoned {
		c.run.failRequest(&abandoned[index], cause)
	}
}

func (c *connection) writeCommands(dialed loadSocket) {
	var buffer []byte
	for range c.wakeups {
		c.mutex.Lock()
		isConnected := c.isConnected.Load()
		buffer, c.output = c.output, buffer[:0]
		c.isWriting = isConnected
		c.markSentLocked()
		c.mutex.Unlock()
		if !isConnected {
			return
		}
		err := dialed.writeAll(buffer)
		c.mutex.Lock()
		c.isWriting = false
		c.mutex.Unlock()
		if err != nil {
			dialed.closeSocket()
			return
		}
	}
}

func (c *connection) readReplies(dialed loadSocket) error {
	var oldest request
	return dialed.visitReplies(func(reply []byte) error {
		if !c.takeOldestRequest(&oldest) {
			return errors.New("received a reply without a request")
		}
		c.run.completeRequest(&oldest, reply)
		return nil
	})
}

func (c *connection) takeOldestRequest(oldest *request) (isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isFound = c.head < c.unsent; isFound {
		*oldest = c.requests[c.head]
		c.head++
	}
	return isFound
}
