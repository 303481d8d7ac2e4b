package server

import "github.com/vurelia/onetrip/internal/frontend/resp"

const (
	replyQueued = "+QUEUED\r\n"
	// maxDeferredCount bounds the deferred replies of a client that never pauses.
	maxDeferredCount = 1024
)

// deferredReplies are the replies to MULTI and to queued commands. They have no request of their own, but precede
// the reply of the next one, so a pipelined transaction takes one request and one write system call. They are
// flushed before the reader waits for input, since the client may be waiting for them.
type deferredReplies struct {
	hasMultiReply bool
	queuedCount   uint16
}

func (d deferredReplies) isEmpty() bool { return d == deferredReplies{} }

func (d deferredReplies) countBytes() int {
	if d.hasMultiReply {
		return len(resp.OK) + int(d.queuedCount)*len(replyQueued)
	}
	return int(d.queuedCount) * len(replyQueued)
}

func (d deferredReplies) appendReplies(buffer []byte) []byte {
	if d.hasMultiReply {
		buffer = append(buffer, resp.OK...)
	}
	for range d.queuedCount {
		buffer = append(buffer, replyQueued...)
	}
	return buffer
}

func (c *connection) deferQueuedReply() {
	if c.deferred.queuedCount++; c.deferred.queuedCount == maxDeferredCount {
		c.flushDeferredReplies()
	}
}

func (c *connection) flushDeferredReplies() {
	if !c.deferred.isEmpty() {
		digest := c.writeDigest // It belongs to the request of EXEC.
		c.writeDigest = 0
		c.queueReply(nil)
		c.writeDigest = digest
	}
}
