package machine

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/codec"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/store"
)

// maxQueuedChangeBytes bounds the batches that one transfer has not sent yet. Overflow fails the transfer.
const maxQueuedChangeBytes = 64 << 20

var (
	errTransferTooSlow = fmt.Errorf("the transfer is slower than the writes: over %d MiB of changes are unsent", maxQueuedChangeBytes>>20)
	errRowsReplaced    = errors.New("the sender has installed a snapshot itself")
	errSnapshotClosed  = errors.New("the snapshot is closed")
)

// changeBatch is an applied batch, with the encoded header that describes the rows after it. It is immutable.
type changeBatch struct {
	header []byte
	writes []store.Write
}

func (b *changeBatch) codeFields(c *codec.Coder) {
	codec.Bytes(c, &b.header)
	codec.Slice(c, &b.writes, func(c *codec.Coder, write *store.Write) {
		codec.String(c, &write.Key)
		codec.Bytes(c, &write.Value)
		codec.Bool(c, &write.IsDeleted)
	})
}

// changeQueue passes the batches after a snapshot from the writer, which never waits, to a transfer.
type changeQueue struct {
	mutex     sync.Mutex
	batches   []changeBatch
	byteCount int
	err       error // once set, the queue lacks a batch and accepts no more
	// With trackedSlots, the queue keeps the keys of their changed records instead of batches.
	trackedSlots slotmap.Table
	changedKeys  map[string]bool
}

// addBatch reports whether the queue still accepts batches.
func (q *changeQueue) addBatch(b changeBatch, byteCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if byteCount += len(b.header); q.trackedSlots != nil {
		byteCount = q.addKeysLocked(b)
	}
	if q.byteCount += byteCount; q.byteCount > maxQueuedChangeBytes {
		q.failLocked(errTransferTooSlow)
	}
	if q.err == nil && q.trackedSlots == nil {
		q.batches = append(q.batches, b)
	}
	return q.err == nil
}

func (q *changeQueue) failQueue(cause error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.failLocked(cause)
}

func (q *changeQueue) failLocked(cause error) {
	if q.err == nil {
		q.batches, q.err = nil, cause
	}
}

func (q *changeQueue) takeBatches() ([]changeBatch, error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches := q.batches
	q.batches, q.byteCount = nil, 0
	return batches, q.err
}

// TakeSnapshotWithChanges is like TakeSnapshot, but the snapshot's stream also carries the checkpoints
// that reach the store until it ends. The receiver then needs no log from the time of the transfer.
func (m *Machine) TakeSnapshotWithChanges(deliver func(*Snapshot)) {
	m.submitSnapshot(&Snapshot{header: m.checkpoint, changes: &changeQueue{}}, deliver)
}

// publishBatch runs on the writer.
func (m *Machine) publishBatch(b changeBatch, byteCount int) {
	m.changeQueues = slices.DeleteFunc(m.changeQueues, func(q *changeQueue) bool { return !q.addBatch(b, byteCount) })
}

// failChangeQueues runs on the writer.
func (m *Machine) failChangeQueues(cause error) {
	for _, q := range m.changeQueues {
		q.failQueue(cause)
	}
	m.changeQueues = nil
}
