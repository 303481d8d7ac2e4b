package rowtable

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"sync/atomic"
)

// maxStepEntries bounds the entries that one step of a DirtyCursor takes from each list, apart from those with equal prefixes.
const maxStepEntries = 128

// DirtyRow is a copy of a dirty row.
type DirtyRow struct {
	Key, Value []byte
	IsDeleted  bool
}

// beforeImage is what a view has of a key that was written later.
type beforeImage struct {
	DirtyRow
	wasDirty bool
}

// DirtyView has the dirty rows at one time, even after Table.Clear. Any goroutine may use it, and one must close it.
type DirtyView struct {
	table    *Table
	lists    []entryList
	lastFile fileNumber
	isClosed atomic.Bool
	// The writer changes the remaining fields under the table's mutex.
	beforeImages map[dirtyEntry][]beforeImage
	isDetached   bool // beforeImages has every row
}

// OpenView returns the current dirty rows. Until it is closed, the first write of each copies it.
func (t *Table) OpenView() *DirtyView {
	if d := &t.dirty; d.listedCount < len(d.openEntries) {
		file := d.getFile(d.openFile)
		file.lists, d.listedCount = append(file.lists, newEntryList(d.openEntries[d.listedCount:])), len(d.openEntries)
	}
	return t.openView(t.dirty.openFile)
}

func (t *Table) openView(lastFile fileNumber) *DirtyView {
	view := &DirtyView{table: t, lastFile: lastFile, beforeImages: map[dirtyEntry][]beforeImage{}}
	for number := t.dirty.firstFile; number <= lastFile; number++ {
		if file := t.dirty.getFile(number); file.byteCount > 0 {
			view.lists = append(view.lists, file.lists...)
		}
	}
	if t.collectViews(); len(view.lists) > 0 {
		t.dirty.views = append(t.dirty.views, view)
	}
	return view
}

// Close ends the copying of rows.
func (v *DirtyView) Close() { v.isClosed.Store(true) }

func (t *Table) collectViews() {
	t.dirty.views = slices.DeleteFunc(t.dirty.views, func(v *DirtyView) bool { return v.isClosed.Load() })
}

func containsImage(images []beforeImage, key []byte) bool {
	return slices.ContainsFunc(images, func(image beforeImage) bool { return bytes.Equal(image.Key, key) })
}

// copyDirtyRow appends the content of r to buffer.
func copyDirtyRow(buffer []byte, r row) (copied DirtyRow, extended []byte) {
	start := len(buffer)
	if buffer, copied.IsDeleted = append(buffer, r.getKey()...), r.getState().isTombstone(); !copied.IsDeleted {
		buffer = append(buffer, r.getValue()...)
	}
	copied.Key, copied.Value = slices.Clip(buffer[start:start+r.getKeySize()]), slices.Clip(buffer[start+r.getKeySize():])
	return copied, buffer
}

// saveBeforeImages precedes a change of key, whose row is previous or nil.
func (t *Table) saveBeforeImages(keyTag tag, key []byte, previous row) {
	entry, state, file := newDirtyEntry(key, keyTag), previous.getState(), t.dirty.openFile
	if state.isDirty() {
		file = t.dirty.getFileNumber(state)
	}
	for _, view := range t.dirty.views {
		if file > view.lastFile || containsImage(view.beforeImages[entry], key) {
			continue
		}
		image := beforeImage{wasDirty: state.isDirty()}
		if image.wasDirty {
			image.DirtyRow, _ = copyDirtyRow(make([]byte, 0, previous.getSize()), previous)
		} else {
			image.Key = bytes.Clone(key)
		}
		t.mutex.Lock()
		view.beforeImages[entry] = append(view.beforeImages[entry], image)
		t.mutex.Unlock()
	}
}

// detachViews makes the open views independent of the table's rows.
func (t *Table) detachViews() {
	if t.collectViews(); len(t.dirty.views) == 0 {
		return
	}
	for _, s := range t.segments {
		for offset := 0; s != nil && offset < s.writtenBytes; {
			r := row(s.memory[offset:])
			if offset += r.getSize(); !r.isDead() && r.getState().isDirty() {
				t.saveBeforeImages(t.hashKey(r.getKey()).getTag(), r.getKey(), r)
			}
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, view := range t.dirty.views {
		view.isDetached = true
	}
}

// DirtyCursor yields the rows of a view in key order.
type DirtyCursor struct {
	view        *DirtyView
	lists       [][]dirtyEntry // the remaining entries; none is empty
	stepEntries int
	entries     []dirtyEntry // of the last step
	rows        []DirtyRow   // of the last step; they alias buffer
	buffer      []byte
	yielded     []dirtyEntry // for CleanRows
}

// NewCursor returns a cursor for at least the keys in [from, to], which have the first byte of the dirty ones. Either may be nil for no bound.
func (v *DirtyView) NewCursor(from, to []byte) *DirtyCursor {
	c := &DirtyCursor{view: v, stepEntries: 1}
	for _, list := range v.lists {
		entries := list()
		if from != nil {
			entries = entries[sort.Search(len(entries), func(index int) bool { return entries[index].getPrefix() >= getSortPrefix(from) }):]
		}
		if to != nil {
			entries = entries[:sort.Search(len(entries), func(index int) bool { return entries[index].getPrefix() > getSortPrefix(to) })]
		}
		if len(entries) > 0 {
			c.lists = append(c.lists, entries)
		}
	}
	return c
}

// ReadRows returns the next rows, which are valid until the next call, or none after the last.
func (c *DirtyCursor) ReadRows() []DirtyRow {
	for c.rows, c.buffer = c.rows[:0], c.buffer[:0]; len(c.rows) == 0 && len(c.lists) > 0; {
		for group := range slices.Chunk(c.takeEntries(), prefetchCount) {
			c.copyRows(group)
		}
	}
	slices.SortFunc(c.rows, func(a, b DirtyRow) int { return bytes.Compare(a.Key, b.Key) })
	return c.rows
}

// takeEntries removes all entries through some prefix from the lists, and returns the distinct ones.
func (c *DirtyCursor) takeEntries() []dirtyEntry {
	lastPrefix := uint32(math.MaxUint32)
	for _, list := range c.lists {
		if len(list) >= c.stepEntries {
			lastPrefix = min(lastPrefix, list[c.stepEntries-1].getPrefix())
		}
	}
	c.entries, c.stepEntries = c.entries[:0], min(2*c.stepEntries, maxStepEntries)
	for index, list := range c.lists {
		for ; len(list) > 0 && list[0].getPrefix() <= lastPrefix; list = list[1:] {
			c.entries = append(c.entries, list[0])
		}
		c.lists[index] = list
	}
	c.lists = slices.DeleteFunc(c.lists, func(list []dirtyEntry) bool { return len(list) == 0 })
	slices.Sort(c.entries)
	return slices.Compact(c.entries)
}

func (c *DirtyCursor) copyRows(entries []dirtyEntry) {
	t := c.view.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.prefetchEntries(entries)
	var storage [2]row
	for _, entry := range entries {
		images, rowCount := c.view.beforeImages[entry], len(c.rows)
		for _, image := range images {
			if image.wasDirty {
				c.rows = append(c.rows, image.DirtyRow)
			}
		}
		for _, r := range t.appendDirtyRows(storage[:0], entry, c.view.lastFile) {
			if !c.view.isDetached && !containsImage(images, r.getKey()) {
				var copied DirtyRow
				copied, c.buffer = copyDirtyRow(c.buffer, r)
				c.rows = append(c.rows, copied)
			}
		}
		if len(c.rows) > rowCount {
			c.yielded = append(c.yielded, entry)
		}
	}
}
