package versiontable

import (
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/cacheline"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
)

const (
	// prefetchCount is the number of rows whose cache misses overlap.
	prefetchCount = 64
	// maxResolvedBytes bounds a value that ResolveRows copies.
	maxResolvedBytes = 512
)

// readerGate counts the concurrent point reads by the phase in which they began. Once the phase has changed and the
// previous one has no reader, no reader holds an address that it found before the change.
type readerGate struct {
	phase    atomic.Uint32
	isClosed atomic.Bool
	_        [64]byte // The writer reads the neighboring fields, and readers write counts.
	counts   [2]atomic.Int32
	_        [64]byte
}

// enterGate returns the counter that the caller must decrement, or nil if the table is closed.
func (g *readerGate) enterGate() *atomic.Int32 {
	for {
		phase := g.phase.Load()
		count := &g.counts[phase%2]
		if count.Add(1); g.isClosed.Load() {
			count.Add(-1)
			return nil
		}
		if g.phase.Load() == phase {
			return count
		}
		count.Add(-1)
	}
}

// isPreviousPhaseEmpty must hold before the phase changes again.
func (g *readerGate) isPreviousPhaseEmpty() bool { return g.counts[(g.phase.Load()+1)%2].Load() == 0 }

// closeGate returns when no reader is left. A reader does no I/O, so that is soon.
func (g *readerGate) closeGate() {
	g.isClosed.Store(true)
	for g.counts[0].Load() > 0 || g.counts[1].Load() > 0 {
		runtime.Gosched()
	}
}

// findLatest returns a version unless the status is Unknown, or Absent for a key without a slot.
// The caller is the writer, or is in the gate.
func (t *Table) findLatest(row *rowkey.Lookup) (*version, Status) {
	isLoaded := t.keys.isLoaded.Load()
	location, found, v, mayBeEvicted := t.getIndex(row.Key).findKey(getTag(row.Hash), row.Key)
	switch {
	case v != nil:
		if found&usedBit == 0 && !t.IsComplete() {
			location.CompareAndSwap(uint64(found), uint64(found|usedBit))
		}
		return v, v.getStatus()
	case t.getClass(row.Key) != Cached:
		return nil, Unknown
	case isLoaded && !mayBeEvicted:
		return nil, Absent
	}
	return t.findAmongEvicted(row)
}

// findAt follows the versions of row backward to position, which must not be below the published one.
func (t *Table) findAt(row *rowkey.Lookup, position order.Position) (*version, Status) {
	v, status := t.findLatest(row)
	for v != nil && v.hasOrigin() {
		writtenAt, previous := v.getOrigin()
		if !position.IsBefore(writtenAt) {
			break
		}
		v, status = t.arena.findPrevious(previous)
	}
	return v, status
}

// findPrevious resolves the address in an origin.
func (a *arena) findPrevious(previous address) (*version, Status) {
	switch previous {
	case absentAddress:
		return nil, Absent
	case storedAddress:
		return nil, Unknown
	}
	v := a.getVersion(previous)
	return v, v.getStatus()
}

// AppendLatest appends to buffer the value of a version of row that was the latest during the call.
func (t *Table) AppendLatest(buffer []byte, row *rowkey.Lookup) ([]byte, Status) {
	count := t.readers.enterGate()
	if count == nil {
		return buffer, Unknown
	}
	defer count.Add(-1)
	v, status := t.findLatest(row)
	return append(buffer, t.arena.joinValue(v, status)...), status
}

// AppendPublished is AppendLatest for a position that was the published one during the call.
func (t *Table) AppendPublished(buffer []byte, row *rowkey.Lookup) ([]byte, Status) {
	count := t.readers.enterGate()
	if count == nil {
		return buffer, Unknown
	}
	defer count.Add(-1)
	v, status := t.findAt(row, t.published.Load().position)
	return append(buffer, t.arena.joinValue(v, status)...), status
}

// ResolveRows is AppendLatest for many rows, whose cache misses overlap. It skips unknown rows and long values.
func (t *Table) ResolveRows(buffer []byte, rows []*rowkey.Lookup) []byte {
	count := t.readers.enterGate()
	if count == nil {
		return buffer
	}
	defer count.Add(-1)
	for group := range slices.Chunk(rows, prefetchCount) {
		t.PrefetchRows(group)
		for _, row := range group {
			v, status := t.findLatest(row)
			if value := t.arena.getValue(v, status); status != Unknown && value.Shared == nil && len(value.Head) <= maxResolvedBytes {
				buffer = append(buffer, value.Head...)
				row.Value, row.Exists, row.IsResolved = slices.Clip(buffer[len(buffer)-len(value.Head):]), status == Present, true
			}
		}
	}
	return buffer
}

// PrefetchRows loads the slots and the latest versions of rows into the processor's cache. Only the writer may call it.
func (t *Table) PrefetchRows(rows []*rowkey.Lookup) {
	d := t.indexes[Cached].directory.Load()
	for _, row := range rows {
		cacheline.Prefetch(d.getEntry(getTag(row.Hash)))
	}
	for _, row := range rows {
		t.getIndex(row.Key).prefetchBucket(getTag(row.Hash))
	}
	for _, row := range rows {
		t.getIndex(row.Key).prefetchVersion(getTag(row.Hash))
	}
}
