package statemachine

import (
	"slices"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	bytesPerSlab = 32 << 10
	// largeChangeBytes is the size from which a change costs more to retain than to track by its key.
	largeChangeBytes = bytesPerSlab / 8
	// minCountedBytes is the size from which a change takes more memory than the proposal that wrote it.
	minCountedBytes = 512
)

// change is one write of a row. The writer may read it, except for its last three fields.
type change struct {
	hash       uint64
	data       []byte // the storage key, then the value
	largeValue *rowformat.LargeValue
	position   order.Position
	// previousDistance is the number of changes since the previous one of the key, or 0 if the store had that.
	previousDistance changeNumber
	keyLength        int32
	exists           bool
	// isInsertion may be set if the store has no row of the key before this change.
	isInsertion bool
	// isLatest means that the key has no later change, and is outside the expiry index.
	isLatest bool
	// isLargeValueRequested means that prefetchLargeValue has queued the row since it entered the journal.
	isLargeValueRequested bool
	// isCounted means that journal.countedBytes includes the change.
	isCounted bool
}

func (c *change) getKey() []byte      { return c.data[:c.keyLength] }
func (c *change) getVersion() version { return version{c.data[c.keyLength:], c.largeValue, c.exists} }
func (c *change) getRowSize() int     { return len(c.data) + c.largeValue.GetLength() }
func (c *change) isLarge() bool       { return c.largeValue != nil || len(c.data) >= largeChangeBytes }

// journalEntry names a change. Those of a proposal share its effect on the key count.
type journalEntry struct {
	position      order.Position
	number        changeNumber
	keyCountDelta int32
	slot          int32 // of change; see rowformat.GetRecordSlot
	// shortSize is the size of the change, or 0 if that may be large or counted. It saves a checkpoint a cache miss.
	shortSize int32
}

// journal holds the writes that the store lacks.
type journal struct {
	// entries are above the last checkpoint, in execution order. For one row that is position order.
	entries           []journalEntry
	nextKeyCountDelta int32
	// log retains each change at least until the store has it.
	log changeLog
	// countedBytes is the size of the rows of at least minCountedBytes in entries. Versions that share a large value count once.
	countedBytes int
	// lookahead has rows of the store, which are current for a key only until log releases a later change of it.
	lookahead command.Lookahead
}

func newJournal() journal { return journal{log: newChangeLog(0)} }

// GetChangeCount returns the number of rows that were written, modulo 2^32.
func (m *Machine) GetChangeCount() uint32 { return uint32(m.overlay.journal.log.next) }

func (j *journal) findChange(key []byte, hash uint64) *change {
	c, _ := j.log.findLatest(key, hash)
	return c
}

// appendChange copies key and value. It takes no version, whose copy would stall the processor.
func (j *journal) appendChange(position order.Position, key, value []byte, largeValue *rowformat.LargeValue, exists bool) *change {
	j.entries = slices.Grow(j.entries, 1)[:len(j.entries)+1]
	entry := &j.entries[len(j.entries)-1]
	entry.position, entry.number, entry.keyCountDelta, entry.slot = position, j.log.next, j.nextKeyCountDelta, rowformat.GetRecordSlot(key)
	j.nextKeyCountDelta = 0
	c := j.log.allocateChange()
	// A composite literal would be built on the stack and copied, which takes several times as long.
	c.data, c.largeValue, c.position, c.keyLength, c.exists = j.log.allocateData(len(key)+len(value)), largeValue, position, int32(len(key)), exists
	c.hash, c.previousDistance, c.isInsertion, c.isLatest, c.isLargeValueRequested, c.isCounted = 0, 0, false, false, false, false
	copy(c.data[copy(c.data, key):], value)
	if entry.shortSize = int32(len(c.data)); len(c.data) >= minCountedBytes || c.isLarge() {
		entry.shortSize = 0
	}
	if size := c.getRowSize(); size >= minCountedBytes {
		c.isCounted, j.countedBytes = true, j.countedBytes+size
	}
	return c
}

func (j *journal) uncountChange(c *change) {
	if c.isCounted {
		c.isCounted, j.countedBytes = false, j.countedBytes-c.getRowSize()
	}
}

// indexChange makes c, the last change, the result of findChange for its key, which has hash. It reports whether c replaces another.
func (j *journal) indexChange(c *change, hash uint64) (hasPrevious bool) {
	previous := j.log.indexLast(hash)
	if previous == nil {
		return false
	}
	c.isLargeValueRequested = previous.isLargeValueRequested
	if c.largeValue != nil && len(previous.data) < minCountedBytes {
		j.uncountChange(previous)
	}
	return true
}

// moveChanges moves the changes at or below through to b, and returns their effect on the key count.
func (j *journal) moveChanges(through order.Position, b *batch) (keyCountDelta int64) {
	remaining := j.entries[:0]
	for _, entry := range j.entries {
		if through.IsBefore(entry.position) {
			remaining = append(remaining, entry)
		} else {
			keyCountDelta += int64(entry.keyCountDelta)
			c := j.log.getChange(entry.number)
			if entry.shortSize == 0 {
				j.uncountChange(c)
			}
			b.addChange(c, int(entry.shortSize))
		}
	}
	if j.entries, b.firstRemaining = remaining, j.log.next; len(remaining) > 0 {
		b.firstRemaining = remaining[0].number
	}
	return keyCountDelta
}

// copyChanges is like moveChanges, but leaves the journal as it is. b must be empty.
func (j *journal) copyChanges(through order.Position, b *batch) (keyCountDelta int64) {
	for _, entry := range j.entries {
		if through.IsBefore(entry.position) {
			continue
		}
		keyCountDelta += int64(entry.keyCountDelta)
		b.addChange(new(*j.log.getChange(entry.number)), 0)
	}
	return keyCountDelta
}

// releaseChanges must be called for each batch, in order, once the store has it.
func (j *journal) releaseChanges(applied *batch) {
	j.lookahead.Clear()
	for _, c := range applied.largeChanges {
		*c = change{} // Its slab may stay reachable.
	}
	if len(applied.changes) > 0 {
		j.log.releaseBelow(applied.firstRemaining)
	}
}
