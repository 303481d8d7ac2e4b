package server

import (
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/platform/fiber"
)

// A library that loses a connection resends its whole pipeline. A write with a token that had been refused would then run after a
// later one, which only repeats its reply. So it is refused once more. See journal/bugs/resent-pipeline-is-reordered.md.

// refusalGenerationSize is the least number of the latest refusals that a refusalTable has. It has at most twice as many.
const refusalGenerationSize = 1 << 15

var replyOvertaken = resp.AppendError(nil,
	"NOQUORUM this write was refused on a connection that has since closed, and a later write of that connection may have overtaken it"+resp.RefusalSuffix)

var writeDigestSeed = maphash.MakeSeed()

// writeDigest identifies a write that may have a token, across connections. It is 0 for any other request.
type writeDigest uint64

func computeWriteDigest(arguments ...[]byte) (digest writeDigest) {
	for _, argument := range arguments {
		digest = 31*digest + writeDigest(maphash.Bytes(writeDigestSeed, argument))
	}
	return digest
}

// writeHistory describes the requests of one connection that have a writeDigest. It outlives the connection.
type writeHistory struct {
	table *refusalTable
	// socket is nil once the connection has read its last request.
	socket atomic.Pointer[fiber.Socket]
	// latestRunIndex is the highest index of a write that was not refused.
	pendingCount, latestRunIndex atomic.Int64
	// writeCount belongs to the reader.
	writeCount int64
}

// trackedWrite is the zero value for a request without a writeDigest.
type trackedWrite struct {
	history *writeHistory
	digest  writeDigest
	index   int64
}

func (h *writeHistory) startWrite(digest writeDigest) trackedWrite {
	if digest == 0 {
		return trackedWrite{}
	}
	h.writeCount++
	h.pendingCount.Add(1)
	return trackedWrite{h, digest, h.writeCount}
}

// recordReply needs the pipeline's mutex.
func (w trackedWrite) recordReply(reply []byte) {
	if w.history == nil {
		return
	}
	if isDefiniteRefusal(reply) {
		w.history.table.addRefusal(w)
	} else {
		w.history.latestRunIndex.Store(max(w.history.latestRunIndex.Load(), w.index))
	}
	w.history.pendingCount.Add(-1)
}

// isOvertaken reports whether a later write may have run, and the client may have lost its reply.
func (w trackedWrite) isOvertaken() bool {
	h := w.history
	if h.pendingCount.Load() == 0 && h.latestRunIndex.Load() < w.index {
		return false
	}
	socket := h.socket.Load()
	return socket == nil || fiber.HasPeerClosed(*socket)
}

// refusalTable has the latest refused writes of a node. It is safe for concurrent use.
type refusalTable struct {
	mutex             sync.Mutex
	current, previous map[writeDigest]trackedWrite
}

func (t *refusalTable) addRefusal(w trackedWrite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || len(t.current) == refusalGenerationSize {
		t.current, t.previous = map[writeDigest]trackedWrite{}, t.current
	}
	t.current[w.digest] = w
}

// takeRefusal removes and returns the latest refusal of a write.
func (t *refusalTable) takeRefusal(digest writeDigest) (w trackedWrite, isFound bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if w, isFound = t.current[digest]; !isFound {
		w, isFound = t.previous[digest]
	}
	delete(t.current, digest)
	delete(t.previous, digest)
	return w, isFound
}

// refuseIfOvertaken queues the reply to operation if it was refused before a later write of a closed connection, and reports whether it did.
// That reply is not recorded, since a client that opens a connection for each attempt would be refused without end.
func (c *connection) refuseIfOvertaken(operation *command.Operation) bool {
	if c.writeDigest == 0 || !command.HasTokenFlag(operation.Payload) {
		c.writeDigest = 0
		return false
	}
	refused, isFound := c.server.refusedWrites.takeRefusal(c.writeDigest)
	if !isFound || refused.history == c.writes || !refused.isOvertaken() {
		return false
	}
	c.writeDigest = 0
	c.queueReply(replyOvertaken)
	return true
}
