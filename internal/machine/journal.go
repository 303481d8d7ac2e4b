package machine

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/cacheline"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/hashindex"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/slab"
)

const (
	changesPerSlab, bytesPerSlab = 1024, 32 << 10
	// largeChangeBytes is the size from which a change costs more to retain than to track by its key.
	largeChangeBytes = bytesPerSlab / 8
	// minCountedBytes is the size from which a change takes more memory than the proposal that wrote it.
	minCountedBytes = 512
	// journalLookahead is how many changes ahead a pass prefetches.
	journalLookahead = 16
)

// change is one write of a row. The writer may read it, except for its last three fields.
type change struct {
	hash      uint64
	data      []byte // the storage key, then the value
	body      *command.Body
	keyLength int32
	exists    bool
	// isLatest means that journal.latest has the change.
	isLatest bool
	// isBodyRequested means that prefetchBody has queued the row since it entered journal.latest.
	isBodyRequested bool
	// isCounted means that journal.countedBytes includes the change.
	isCounted bool
}

func (c *change) getKey() []byte      { return c.data[:c.keyLength] }
func (c *change) getVersion() version { return version{c.data[c.keyLength:], c.body, c.exists} }
func (c *change) getRowSize() int     { return len(c.data) + c.body.GetLength() }
func (c *change) isLarge() bool       { return c.body != nil || len(c.data) >= largeChangeBytes }

// journalEntry is a change or, if that is nil, a change of the key count.
type journalEntry struct {
	position      order.Position
	change        *change
	keyCountDelta int64
	slot          int32 // of change; see command.GetRecordSlot
}

// journal holds the writes that the store lacks.
type journal struct {
	// entries are above the last checkpoint, in execution order. For one row that is position order.
	entries []journalEntry
	// latest has the last change of each row outside the expiry index, until the store has it.
	latest hashindex.Index[change]
	// countedBytes is the size of the rows of at least minCountedBytes in entries. Versions that share a body count once.
	countedBytes int

	changeSlabs slab.Allocator[change]
	dataSlabs   slab.Allocator[byte]
}

func newJournal() journal { return journal{latest: hashindex.New[change](0)} }

func (j *journal) findChange(key []byte, hash uint64) *change {
	return j.latest.Find(hash, func(c *change) bool { return bytes.Equal(c.getKey(), key) })
}

// appendChange copies key and v.value.
func (j *journal) appendChange(position order.Position, key []byte, v version) *change {
	c := &j.changeSlabs.AllocateSlice(1, changesPerSlab)[0]
	c.data = j.dataSlabs.AllocateSlice(len(key)+len(v.value), bytesPerSlab)
	copy(c.data[copy(c.data, key):], v.value)
	c.body, c.keyLength, c.exists = v.body, int32(len(key)), v.exists
	j.entries = append(j.entries, journalEntry{position: position, change: c, slot: command.GetRecordSlot(key)})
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

// indexChange makes c the result of findChange for its key, which has hash.
func (j *journal) indexChange(c *change, hash uint64) {
	c.hash, c.isLatest = hash, true
	if previous := j.latest.Replace(hash, c, func(other *change) bool { return bytes.Equal(other.getKey(), c.getKey()) }); previous != nil {
		previous.isLatest, c.isBodyRequested = false, previous.isBodyRequested
		if c.body != nil && len(previous.data) < minCountedBytes {
			j.uncountChange(previous)
		}
	}
}

// moveChanges moves the changes at or below through to b, and returns their effect on the key count.
func (j *journal) moveChanges(through order.Position, b *batch) (keyCountDelta int64) {
	remaining, start := j.entries[:0], len(b.changes)
	for _, entry := range j.entries {
		if through.IsBefore(entry.position) {
			remaining = append(remaining, entry)
		} else if keyCountDelta += entry.keyCountDelta; entry.change != nil {
			b.changes = append(b.changes, entry.change)
		}
	}
	clear(j.entries[len(remaining):])
	j.entries = remaining
	for index := start; index < len(b.changes) && j.countedBytes > 0; index++ {
		j.uncountChange(b.changes[index])
	}
	b.countChangesFrom(start)
	return keyCountDelta
}

// copyChanges is like moveChanges, but leaves the journal as it is. b must be empty.
func (j *journal) copyChanges(through order.Position, b *batch) (keyCountDelta int64) {
	for _, entry := range j.entries {
		if through.IsBefore(entry.position) {
			continue
		}
		if keyCountDelta += entry.keyCountDelta; entry.change != nil {
			b.changes = append(b.changes, new(*entry.change))
		}
	}
	b.countChangesFrom(0)
	return keyCountDelta
}

// releaseChanges forgets changes that the store has.
func (j *journal) releaseChanges(changes []*change) {
	for index, c := range changes {
		cacheline.Prefetch(changes[min(index+2*journalLookahead, len(changes)-1)])
		if later := changes[min(index+journalLookahead, len(changes)-1)]; later.isLatest {
			j.latest.Prefetch(later.hash)
		}
		if c.isLatest {
			j.latest.Remove(c.hash, c)
		}
		if c.isLarge() {
			*c = change{} // Its slab may stay reachable.
		}
	}
}
