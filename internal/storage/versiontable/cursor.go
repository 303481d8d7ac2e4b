package versiontable

import (
	"bytes"

	"github.com/vurelia/onetrip/internal/storage/sortedrun"
)

// Cursor iterates in key order over the last change of each key in a view, deletions included.
type Cursor struct {
	// Row is set by Advance. It aliases the table until the view is closed. Its ReplacedSize, which may be
	// sortedrun.UnknownSize, describes the row before the view's first batch.
	Row   sortedrun.Row
	arena *arena
	// runs is a binary heap, ordered by isBefore.
	runs []run
}

// run is the rest of the sorted changes of one batch. It is not empty.
type run struct {
	changes    []change
	batchIndex int
}

// NewCursor returns a cursor over the changes in keys. It sorts each batch that no scan has read yet.
func (v *View) NewCursor(keys KeyRange) *Cursor {
	c, bounds := &Cursor{arena: &v.table.arena}, newPrefixRange(keys)
	for index, b := range v.batches {
		c.addRun(bounds.selectChanges(c.arena, b.getSortedChanges(c.arena)), index)
	}
	for index := len(c.runs)/2 - 1; index >= 0; index-- {
		c.siftDown(index)
	}
	return c
}

func (c *Cursor) addRun(changes []change, batchIndex int) {
	if len(changes) > 0 {
		c.runs = append(c.runs, run{changes, batchIndex})
	}
}

// isBefore orders runs by their first keys, and the older first.
func (c *Cursor) isBefore(first, second *run) bool {
	a, b := &first.changes[0], &second.changes[0]
	if a.prefix != b.prefix {
		return a.prefix.isBefore(&b.prefix)
	}
	order := bytes.Compare(c.arena.getKey(a), c.arena.getKey(b))
	return order < 0 || order == 0 && first.batchIndex < second.batchIndex
}

func (c *Cursor) siftDown(parent int) {
	for child := 2*parent + 1; child < len(c.runs); parent, child = child, 2*child+1 {
		if child+1 < len(c.runs) && c.isBefore(&c.runs[child+1], &c.runs[child]) {
			child++
		}
		if !c.isBefore(&c.runs[child], &c.runs[parent]) {
			return
		}
		c.runs[parent], c.runs[child] = c.runs[child], c.runs[parent]
	}
}

// takeChange removes the first change of the first run.
func (c *Cursor) takeChange() *change {
	first := &c.runs[0]
	taken := &first.changes[0]
	if len(first.changes) > changePrefetchDistance {
		c.arena.prefetchVersion(first.changes[changePrefetchDistance].address)
		c.arena.prefetchRest(first.changes[changePrefetchDistance/2].address)
	}
	if first.changes = first.changes[1:]; len(first.changes) == 0 {
		last := len(c.runs) - 1
		c.runs[0], c.runs = c.runs[last], c.runs[:last]
	}
	c.siftDown(0)
	return taken
}

// Advance sets Row to the next row. It reports false after the last one.
func (c *Cursor) Advance() bool {
	if len(c.runs) == 0 {
		return false
	}
	first := c.takeChange()
	last, key := first, c.arena.getKey(first)
	for len(c.runs) > 0 && c.runs[0].changes[0].prefix == first.prefix && bytes.Equal(c.arena.getKey(&c.runs[0].changes[0]), key) {
		last = c.takeChange()
	}
	v := c.arena.getVersion(last.address)
	c.Row.Key, c.Row.Value, c.Row.IsDeleted, c.Row.ReplacedSize = v.getKey(), c.arena.joinValue(v, v.getStatus()), !v.exists(), first.replacedSize
	return true
}

// MergedRun is the changes of a view in one sorted run, which a flush reads faster than their merge. The zero value
// is empty, and reuse saves its allocations.
type MergedRun struct {
	arena            *arena
	changes, scratch []change
}

// LoadView replaces the content of r, which is then valid until v is closed.
func (r *MergedRun) LoadView(v *View) {
	const maxExcess = 4 // of the capacity over the need, beyond which the buffers are dropped
	maxCount := 0
	for _, b := range v.batches {
		maxCount += b.publishedCount
	}
	if len(r.scratch) < maxCount || len(r.scratch) > maxExcess*maxCount {
		r.changes, r.scratch = make([]change, maxCount+maxCount/8), make([]change, maxCount+maxCount/8)
	}
	r.arena, r.changes = &v.table.arena, r.changes[:0]
	for _, b := range v.batches {
		b.mutex.Lock()
		r.changes = append(r.changes, b.changes...)
		b.mutex.Unlock()
	}
	r.changes = r.arena.sortChanges(r.changes, r.scratch)
}

// NewCursor is View.NewCursor.
func (r *MergedRun) NewCursor(keys KeyRange) *Cursor {
	c, bounds := &Cursor{arena: r.arena}, newPrefixRange(keys)
	c.addRun(bounds.selectChanges(c.arena, r.changes), 0)
	return c
}
