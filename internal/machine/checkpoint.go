package machine

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/cacheline"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/store"
)

const (
	// maxBatchBytes is the size at which a batch stops coalescing checkpoints and goes to the writer.
	maxBatchBytes = 1 << 20
	// backloggedBytes is the checkpointed data that the store may lack before IsBacklogged holds.
	backloggedBytes = 32 << 20
	// maxBatchBodyBytes is maxBatchBytes for bodies. It is higher because each batch rewrites them in the store.
	maxBatchBodyBytes = backloggedBytes / 4
	// maxUnappliedBytes is the checkpointed data that the store may lack before Checkpoint blocks.
	maxUnappliedBytes = 128 << 20
	// maxQueuedJobs bounds the batches, snapshots and flushes in progress. Overflow blocks the caller.
	maxQueuedJobs = 1024
	// journalLookahead is how many changes ahead a checkpoint prefetches their rows.
	journalLookahead = 16
)

// batch is the net effect of consecutive checkpoints: one write for each row.
type batch struct {
	rows      []*row    // pinned until the batch is applied
	versions  []version // parallel to rows
	byteCount int
	bodyBytes int // the part of byteCount in bodies
	applied   chan struct{}
}

type flushRequest struct {
	position  order.Position
	onDurable func(order.Position)
}

// Checkpoint declares that every proposal at or below position has been executed, and moves exactly
// their results to the store, atomically with position and a copy of metadata. Positions must not
// decrease. It waits for the store only while that lacks more than 128 MiB of checkpointed data.
func (m *Machine) Checkpoint(position order.Position, metadata []byte) {
	if position.IsBefore(m.checkpoint.Position) {
		panic(fmt.Sprintf("machine: checkpoint at %v is before the last one at %v", position, m.checkpoint.Position))
	}
	m.overlay.releaseValues()
	m.serveSnapshotRequests(position)
	if m.batch == nil {
		m.batch = &batch{applied: make(chan struct{})}
	}
	if position != m.checkpoint.Position {
		m.moveJournalToBatch(position)
	}
	m.checkpoint.Checkpoint = Checkpoint{position, bytes.Clone(metadata)}
	if m.batch.byteCount-m.batch.bodyBytes >= maxBatchBytes || m.batch.bodyBytes >= maxBatchBodyBytes {
		m.submitBatch()
	}
	m.overlay.collectPrefetched()
	m.collectApplied(maxUnappliedBytes)
}

// IsBacklogged reports whether the store is slower than the writes. The caller should then shed
// writes, before Checkpoint blocks.
func (m *Machine) IsBacklogged() bool { return m.unappliedBytes > backloggedBytes }

func (m *Machine) moveJournalToBatch(position order.Position) {
	journal, b := m.overlay.journal, m.batch
	m.unappliedBytes -= b.byteCount
	remaining := journal[:0]
	for index := range journal {
		cacheline.Prefetch(journal[min(index+journalLookahead, len(journal)-1)].row)
		switch c := &journal[index]; {
		case position.IsBefore(c.position):
			remaining = append(remaining, *c)
		case c.row == nil:
			m.checkpoint.keyCount += c.keyCountDelta
		default:
			b.addChange(c)
		}
	}
	clear(journal[len(remaining):])
	m.overlay.journal = remaining
	m.unappliedBytes += b.byteCount
}

// addChange takes over the journal entry's pin, or drops it if the batch has the row already.
func (b *batch) addChange(c *change) {
	if c.row.batchIndex == 0 {
		b.rows, b.versions = append(b.rows, c.row), append(b.versions, version{})
		b.byteCount += rowOverhead + len(c.row.key)
		c.row.batchIndex = int32(len(b.rows))
	} else {
		c.row.pinCount--
	}
	latest := &b.versions[c.row.batchIndex-1]
	b.byteCount += len(c.value) + c.getBodyLength() - len(latest.value) - latest.getBodyLength()
	b.bodyBytes += c.getBodyLength() - latest.getBodyLength()
	*latest = c.version
}

// buildWrites runs on the writer, after the previous batch is applied.
func (b *batch) buildWrites(rows store.Store) []store.Write {
	writes := make([]store.Write, 0, len(b.rows))
	for index, r := range b.rows {
		v := &b.versions[index]
		writes = append(writes, store.Write{Key: r.key, Value: v.joinRow(rows, r.key), IsDeleted: !v.exists})
	}
	return writes
}

// submitBatch passes the open batch, if there is one, to the writer.
func (m *Machine) submitBatch() {
	b, checkpoint := m.batch, m.checkpoint
	if b == nil {
		return
	}
	for _, r := range b.rows {
		r.batchIndex = 0
	}
	m.batch, m.submitted = nil, append(m.submitted, b)
	m.jobs <- func() {
		writes := b.buildWrites(m.store)
		sortWrites(writes) // the memtable inserts ascending keys faster
		applied := changeBatch{checkpoint.encodeFields(), writes}
		m.store.Apply(applied.writes, applied.header)
		m.publishBatch(applied, b.byteCount)
		m.sweep.observeWrites(writes)
		close(b.applied)
	}
}

func sortWrites(writes []store.Write) {
	slices.SortFunc(writes, func(a, b store.Write) int { return strings.Compare(a.Key, b.Key) })
}

// collectApplied unpins the rows of applied batches. It waits for the writer while the store lacks
// more than maxBytes.
func (m *Machine) collectApplied(maxBytes int) {
	for len(m.submitted) > 0 && (m.unappliedBytes > maxBytes || m.submitted[0].isApplied()) {
		b := m.submitted[0]
		<-b.applied
		for group := range slices.Chunk(b.rows, maxLookaheadKeys) {
			for _, r := range group {
				m.overlay.rows.Prefetch(r.hash)
			}
			for _, r := range group {
				m.overlay.unpinRow(r)
			}
		}
		m.unappliedBytes -= b.byteCount
		m.submitted = slices.Delete(m.submitted, 0, 1)
	}
	m.overlay.evictRows()
}

func (b *batch) isApplied() bool {
	select {
	case <-b.applied:
		return true
	default:
		return false
	}
}

// waitUntilApplied returns once the store has the rows of the last checkpoint.
func (m *Machine) waitUntilApplied() {
	m.SubmitRows()
	m.collectApplied(0)
}

// Flush makes the last checkpoint survive power loss, then calls onDurable with its position.
// Callbacks run in order on a background goroutine.
func (m *Machine) Flush(onDurable func(order.Position)) {
	m.submitBatch()
	request := flushRequest{m.checkpoint.Position, onDurable}
	m.jobs <- func() { m.flushRequests <- request }
}

func (m *Machine) runWriter() {
	defer close(m.flushRequests)
	for job := range m.jobs {
		job()
	}
}

// runFlusher serves all waiting requests with one flush. The writer applies later batches meanwhile.
func (m *Machine) runFlusher() {
	for first := range m.flushRequests {
		requests := []flushRequest{first}
		for range len(m.flushRequests) {
			requests = append(requests, <-m.flushRequests)
		}
		if m.store.Flush() {
			for _, request := range requests {
				request.onDurable(request.position)
			}
		}
	}
}
