package statemachine

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"unsafe"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/codec"
	"github.com/vurelia/onetrip/internal/storage/store"
)

// maxQueuedChangeBytes bounds one batch of a changeQueue, and its changed keys.
const maxQueuedChangeBytes = 64 << 20

var (
	errTransferTooSlow = errors.New("the transfer is slower than the writes")
	errBatchTooLarge   = fmt.Errorf("one batch rewrites over %d MiB", maxQueuedChangeBytes>>20)
	errRowsReplaced    = errors.New("the sender has installed a snapshot itself")
	errSnapshotClosed  = errors.New("the snapshot is closed")
)

// changeBatch is an applied batch, with the encoded header that describes the rows after it. It is immutable.
type changeBatch struct {
	header []byte
	writes []store.Write
}

func (b *changeBatch) serializeFields(c *codec.Coder) {
	codec.Bytes(c, &b.header)
	codec.Slice(c, &b.writes, func(c *codec.Coder, write *store.Write) {
		codec.String(c, &write.Key)
		codec.Bytes(c, &write.Value)
		codec.Bool(c, &write.IsDeleted)
		codec.Unsigned(c, &write.ReplacedSize)
	})
}

// countBytes returns the size of b in memory, which exceeds that of its encoding.
func (b *changeBatch) countBytes() int {
	byteCount := len(b.header) + len(b.writes)*int(unsafe.Sizeof(store.Write{}))
	for index := range b.writes {
		byteCount += len(b.writes[index].Key) + len(b.writes[index].Value)
	}
	return byteCount
}

// changeQueue passes the batches after a snapshot from the writer, which never waits, to a transfer.
type changeQueue struct {
	mutex     sync.Mutex
	spill     changeSpill
	batches   []changeBatch
	byteCount int   // of batches, or of changedKeys and changedRows
	err       error // once set, the queue lacks a batch and accepts no more
	// With trackedSlots, the queue keeps the keys of their changed long records, and their other changed rows, instead of batches.
	trackedSlots slotmap.Table
	changedKeys  map[string]bool
	changedRows  map[string][]byte // nil for a deleted one
}

// addBatch reports whether the queue still accepts batches.
func (q *changeQueue) addBatch(b changeBatch) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.err != nil:
	case q.trackedSlots != nil:
		if q.byteCount += q.addKeysLocked(b); q.byteCount > maxQueuedChangeBytes {
			q.failLocked(errTransferTooSlow)
		}
	default:
		b.writes = copyWrites(b.writes)
		if q.batches, q.byteCount = append(q.batches, b), q.byteCount+b.countBytes(); q.byteCount >= spillBytes {
			q.spillBatchesLocked()
		}
	}
	return q.err == nil
}

func (q *changeQueue) spillBatchesLocked() {
	if err := q.spill.writeBatches(q.batches, uint64(q.byteCount)); err != nil {
		q.failLocked(fmt.Errorf("write unsent changes to disk: %w", err))
	}
	q.batches, q.byteCount = nil, 0
}

// failQueue also deletes the queue's files.
func (q *changeQueue) failQueue(cause error) {
	q.mutex.Lock()
	q.failLocked(cause)
	files := q.spill.takeFiles(len(q.spill.files))
	q.mutex.Unlock() // The writer must not wait for the deletions.
	for _, file := range files {
		_ = q.spill.fileSystem.Remove(file.path) // Open deletes what remains.
	}
}

func (q *changeQueue) failLocked(cause error) {
	if q.err == nil {
		q.batches, q.err = nil, cause
	}
}

// takeOldest returns the path of the oldest file, which the caller must delete, or else the batches in memory.
func (q *changeQueue) takeOldest() (path string, batches []changeBatch, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.err == nil && len(q.spill.files) > 0 {
		return q.spill.takeFiles(1)[0].path, nil, nil
	}
	batches, q.batches, q.byteCount = q.batches, nil, 0
	return "", batches, q.err
}

// newTransferQueue returns the queue of a snapshot with ViewOptions.StreamsChanges.
func (m *Machine) newTransferQueue() *changeQueue {
	m.transferCount++
	fileSystem := m.options.FileSystem
	queue := &changeQueue{spill: changeSpill{fileSystem: fileSystem, pathPrefix: fileSystem.PathJoin(m.spillDirectory, strconv.Itoa(m.transferCount))}}
	m.jobs <- func() { queue.spill.limitBytes = max(m.store.GetSizeBytes(), minSpillLimitBytes) }
	return queue
}

// publishBatch runs on the writer.
func (m *Machine) publishBatch(b changeBatch) {
	m.changeQueues = slices.DeleteFunc(m.changeQueues, func(q *changeQueue) bool { return !q.addBatch(b) })
}

// failChangeQueues runs on the writer.
func (m *Machine) failChangeQueues(cause error) {
	for _, q := range m.changeQueues {
		q.failQueue(cause)
	}
	m.changeQueues = nil
}
