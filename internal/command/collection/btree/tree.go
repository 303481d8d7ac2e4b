package btree

import (
	"errors"
	"math"
)

// MaxEntryCount bounds the entries of a tree. The caller of Insert enforces it.
const MaxEntryCount = math.MaxUint32

// Tree is a sequence of entries, each with a Key and a value. The rank of an entry is the number of entries before it.
// SeekKey and SeekRank set the tree's cursor, and each modification invalidates it.
type Tree struct {
	cache   *pageCache
	garbage *Tree
	kind    Kind
	root    page
	// path is the cursor: a slot of each page from the root to a leaf. rank is that of its entry.
	path []pathElement
	rank int
}

type pathElement struct {
	page  *page
	index int
}

// GetCount returns the number of entries.
func (t *Tree) GetCount() int { return t.root.getEntryCount() }

// SeekKey moves the cursor to the first entry whose key is at least key, or to the end. The tree must have sort keys.
func (t *Tree) SeekKey(key Key) (rank int, isFound bool) {
	if t.root.slotCount == 0 {
		return 0, t.SeekRank(0)
	}
	t.path = t.path[:0]
	p := &t.root
	for !p.isLeaf() {
		index, isEqual := t.cache.searchKey(p, 1, key)
		if !isEqual {
			index--
		}
		rank += p.countEntriesBefore(index)
		t.path = append(t.path, pathElement{p, index})
		if p = t.cache.loadChild(p, index); p == nil {
			return 0, false
		}
	}
	if rank+p.slotCount > t.GetCount() {
		t.cache.reportCorruption(p.number, "the ranks of the leaf exceed the entry count of the tree")
		return 0, false
	}
	index, isEqual := t.cache.searchKey(p, 0, key)
	t.path, t.rank = append(t.path, pathElement{p, index}), rank+index
	return t.rank, isEqual && t.cache.err == nil
}

// SeekRank moves the cursor to rank, which must be in [0, GetCount()], and reports whether an entry is there.
func (t *Tree) SeekRank(rank int) bool {
	if t.root.slotCount == 0 {
		t.root.resetPage(t.kind, 0)
	}
	t.path, t.rank = t.path[:0], rank
	p := &t.root
	for !p.isLeaf() {
		index := p.slotCount - 1
		if rank < p.getEntryCount() {
			index = p.searchRank(rank)
		}
		rank -= p.countEntriesBefore(index)
		t.path = append(t.path, pathElement{p, index})
		if p = t.cache.loadChild(p, index); p == nil {
			return false
		}
	}
	t.path = append(t.path, pathElement{p, rank})
	return rank >= 0 && rank < p.slotCount && t.cache.err == nil
}

// GetEntry returns the entry that the last seek has found.
func (t *Tree) GetEntry() Entry {
	last := t.path[len(t.path)-1]
	return Entry{t.cache, last.page, last.index}
}

// VisitRange visits the entries with ranks in [start, end), until visit returns false or a failure occurs.
// It does not use the cursor. visit may seek, but must not modify this tree.
func (t *Tree) VisitRange(start, end int, isReverse bool, visit func(Entry) bool) {
	if t.cache.err == nil {
		t.cache.visitSubtree(&t.root, start, end, isReverse, visit)
	}
}

func (c *pageCache) visitSubtree(p *page, start, end int, isReverse bool, visit func(Entry) bool) (shouldContinue bool) {
	if start, end = max(start, 0), min(end, p.getEntryCount()); start >= end {
		return true
	}
	first, last, step := p.searchRank(start), p.searchRank(end-1), 1
	if isReverse {
		first, last, step = last, first, -1
	}
	for index := first; index != last+step; index += step {
		if p.isLeaf() {
			if !visit(Entry{c, p, index}) || c.err != nil {
				return false
			}
			continue
		}
		child, offset := c.loadChild(p, index), p.countEntriesBefore(index)
		if child == nil {
			c.requestChildren(p, min(index, last), max(index, last))
			return false
		}
		if !c.visitSubtree(child, start-offset, end-offset, isReverse, visit) {
			return false
		}
	}
	return true
}

// requestChildren follows an ErrNotResident by requesting the children from first through last, so that the store
// can load them together. A range on disk then takes one retry for each branch instead of each leaf.
func (c *pageCache) requestChildren(parent *page, first, last int) {
	for index := first; index <= last && errors.Is(c.err, ErrNotResident); index++ {
		_, _ = c.store.GetPage(PageID{c.generation, parent.getChildNumber(index)}) // The retry handles the result.
	}
}

// Insert inserts an entry before the cursor. The last seek must have found the position of key, which is zero in a KindSequence.
func (t *Tree) Insert(key Key, value []byte) {
	if !t.makePathDirty() {
		return
	}
	policy := splitEvenly
	switch t.rank {
	case t.GetCount():
		policy = splitBeforeLast
	case 0:
		policy = splitAfterFirst
	}
	e := t.GetEntry()
	e.leaf.insertSlot(e.index, slot{sortKey: key.SortKey, body: t.cache.encodeBody(key.Name, value)})
	t.addToAncestors(1)
	t.rebalancePath(policy)
}

// SetValue replaces the value of the entry that the last seek has found. Unless the leaf then splits or merges, it
// modifies no branch.
func (t *Tree) SetValue(value []byte) {
	c, e := t.cache, t.GetEntry()
	if !c.makeDirty(e.leaf) {
		return
	}
	name, oldValue := c.decodeEntry(e.leaf, e.index)
	c.freeField(oldValue)
	body := append(append(c.bodyBuffer[:0], byte(len(name.data))), name.data...)
	if name.isLong {
		body[0] = tagLongName
	}
	oldBytes := len(e.leaf.data)
	e.leaf.setBody(e.index, c.appendValue(body, value))
	if (e.leaf.isOverfull() || e.leaf.isUnderfull() && len(e.leaf.data) < oldBytes) && t.makePathDirty() {
		t.rebalancePath(splitEvenly)
	}
}

// Remove removes the entry that the last seek has found.
func (t *Tree) Remove() {
	if t.makePathDirty() {
		e := t.GetEntry()
		t.cache.deleteSlots(e.leaf, e.index, e.index+1)
		t.addToAncestors(-1)
		t.rebalancePath(splitEvenly)
	}
}

func (t *Tree) makePathDirty() bool {
	for _, element := range t.path {
		t.cache.makeDirty(element.page)
	}
	return t.cache.err == nil
}

// addToAncestors records that the last page of the path has gained delta entries.
func (t *Tree) addToAncestors(delta int) {
	for _, element := range t.path[:len(t.path)-1] {
		element.page.addEntryCount(element.index, delta)
	}
}
