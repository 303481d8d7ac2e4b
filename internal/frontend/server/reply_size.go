package server

import (
	"math"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/command"
)

// minRecordedBytes is twice the reply size at which maxInFlightCount reads reach maxInFlightBytes.
const minRecordedBytes = 2 * maxInFlightBytes / maxInFlightCount

// replySizeTable predicts the long replies to reads that Options.StoredLengths lacks: those of collections, and of the
// values of other nodes. It is a direct-mapped cache. An entry has the upper half of a replyKey and a size.
type replySizeTable [4096]atomic.Uint64

// replyKey is a hash of an operation's lowest key and its cost class, so HGET does not replace the size of HGETALL.
// It is 0 for an operation without keys.
type replyKey uint64

func computeReplyKey(operation *command.Operation) replyKey {
	if len(operation.Keys) == 0 {
		return 0
	}
	return replyKey(operation.Keys[0]) ^ replyKey(operation.CostClass)
}

func (t *replySizeTable) getEntry(key replyKey) *atomic.Uint64 { return &t[key%replyKey(len(t))] }

// getSize returns 0 unless the last reply for key had at least minRecordedBytes.
func (t *replySizeTable) getSize(key replyKey) int {
	if size := t.getEntry(key).Load() ^ uint64(key)&^math.MaxUint32; size <= math.MaxUint32 {
		return int(size)
	}
	return 0
}

// recordSize does not let a short reply evict the entry of another key.
func (t *replySizeTable) recordSize(key replyKey, size int) {
	if size >= minRecordedBytes {
		t.getEntry(key).Store(uint64(key)&^math.MaxUint32 | uint64(size))
	} else if t.getSize(key) > 0 {
		t.getEntry(key).Store(0)
	}
}

// predictSize returns the recorded size of the reply to r, whose first operation is operation. It records the size of a long write,
// and charges a write that may rewrite such a value.
func (t *replySizeTable) predictSize(r *request, operation *command.Operation) int {
	switch {
	case !r.isRead && len(operation.Payload) >= minRecordedBytes && operation.CostClass == 0:
		t.recordSize(computeReplyKey(operation), len(operation.Payload))
	case !r.isRead && r.hasCredit && len(operation.Keys) == 1:
		r.inFlightBytes += t.getSize(replyKey(operation.Keys[0]))
	case r.isRead && (operation.ReturnsValues || operation.Kind == command.KindStaleRead):
		r.replyKey = computeReplyKey(operation)
		size := t.getSize(r.replyKey)
		r.hasRecordedSize = size > 0
		return size
	}
	return 0
}
