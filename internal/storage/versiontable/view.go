package versiontable

import (
	"slices"
	"sync"

	"github.com/vurelia/onetrip/internal/consensus/order"
)

// Batch is the changes of consecutive checkpoints. The zero value is empty.
type Batch struct {
	isStarted bool
	// The positions of the changes are in (after, position].
	after, position      order.Position
	byteCount, longBytes int
	publishedCount       int // of changes, before they are sorted
	header               []byte

	// mutex is held to sort or copy changes once the batch is published. After isSorted they are immutable.
	mutex    sync.Mutex
	changes  []change
	isSorted bool
}

// NewBatch returns an empty batch with room for changeCount changes.
func NewBatch(changeCount int) *Batch { return &Batch{changes: make([]change, 0, changeCount)} }

// GetChangeCount needs a batch that is not published.
func (b *Batch) GetChangeCount() int { return len(b.changes) }

// GetSize returns the bytes of the batch's versions, and the part of that in long ones.
func (b *Batch) GetSize() (byteCount, longBytes int) { return b.byteCount, b.longBytes }

var scratchPool = sync.Pool{New: func() any { return new([]change) }}

// getSortedChanges sorts the batch for its first scan. A replica that does not scan sorts only to flush.
func (b *Batch) getSortedChanges(a *arena) []change {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isSorted {
		scratch := scratchPool.Get().(*[]change)
		defer scratchPool.Put(scratch)
		*scratch = slices.Grow((*scratch)[:0], len(b.changes))[:len(b.changes)]
		b.changes, b.isSorted = a.sortChanges(b.changes, *scratch), true
	}
	return b.changes
}

// publishedState is immutable.
type publishedState struct {
	// batches, oldest first, have the changes in (flushed, position].
	batches           []*Batch
	flushed, position order.Position
	byteCount         int64
}

// View is a sequence of published batches, whose versions it pins. The stored rows under them are the state at its position,
// even after a flush of any of these batches. Any goroutine may use a View, and one must close it.
type View struct {
	table *Table
	publishedState
}

// Publish adds batch, which must follow the last one, to the published state. header describes the rows after it, and is
// retained. Publish returns a view of that batch alone. Its calls must not overlap.
func (t *Table) Publish(batch *Batch, header []byte) *View {
	t.reserveSegments()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := *t.published.Load()
	if !batch.isStarted || batch.after != state.position {
		failInvariant("a batch after %v does not follow the published position %v", batch.after, state.position)
	}
	batch.header, batch.publishedCount = header, len(batch.changes)
	state.batches, state.position, state.byteCount = append(state.batches, batch), batch.position, state.byteCount+int64(batch.byteCount)
	t.published.Store(&state)
	return t.addViewLocked(publishedState{[]*Batch{batch}, batch.after, batch.position, int64(batch.byteCount)})
}

// OpenView returns the published batches that are not flushed, or nil if the table is closed.
func (t *Table) OpenView() *View {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.readers.isClosed.Load() {
		return nil
	}
	return t.addViewLocked(*t.published.Load())
}

func (t *Table) addViewLocked(state publishedState) *View {
	v := &View{t, state}
	t.views = append(t.views, v)
	return v
}

// MeasureUnflushed returns the number of the published batches that are not flushed, and the bytes of their versions.
func (t *Table) MeasureUnflushed() (batchCount int, byteCount int64) {
	state := t.published.Load()
	return len(state.batches), state.byteCount
}

// isPinnedLocked reports whether s, which receives no further version, may have one of an open view.
func (t *Table) isPinnedLocked(s *segment) bool {
	return slices.ContainsFunc(t.views, func(v *View) bool { return s.hasChangeAbove(v.flushed) && !v.position.IsBefore(s.minPosition) })
}

// GetPosition returns the position of the view's last checkpoint.
func (v *View) GetPosition() order.Position { return v.position }

// GetHeader returns the header of the last batch, or nil if the view has none.
func (v *View) GetHeader() []byte {
	if len(v.batches) == 0 {
		return nil
	}
	return v.batches[len(v.batches)-1].header
}

// Close invalidates the rows that were read from the view.
func (v *View) Close() {
	t := v.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.views, v)
	if index < 0 {
		failInvariant("the view at %v is closed twice", v.position)
	}
	if t.views = slices.Delete(t.views, index, index+1); t.readers.isClosed.Load() {
		t.freeUnpinnedLocked()
	}
}

// FinishFlush declares that the stored rows have the changes of v. v must be a result of OpenView after the last FinishFlush.
func (t *Table) FinishFlush(v *View) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := *t.published.Load()
	if count := len(v.batches); count > len(state.batches) || !slices.Equal(v.batches, state.batches[:count]) {
		failInvariant("a flush of (%v, %v] does not follow the last one at %v", v.flushed, v.position, state.flushed)
	}
	state.batches, state.flushed, state.byteCount = slices.Clone(state.batches[len(v.batches):]), v.position, state.byteCount-v.byteCount
	t.published.Store(&state)
	t.arena.unmapInBackground(t.arena.takeIdleSpares(reservedSegmentCount))
}
