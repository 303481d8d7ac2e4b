package btree

// The value of an entry of kindGarbage is the Kind (1 byte) and level (1) of a detached subtree, and a reference with
// the number of its top page and its entry count. The tree is used as a stack.
const garbageEntryBytes = 2 + referenceBytes

// deferredNameBytes is the length above which DeferLongNames applies to a name, and the bytes of names that count as one slot.
const deferredNameBytes = 16 << 10

// DeferLongNames bounds the bytes of names that the visitors of RemoveRange and of both sweeps load, until the next Open.
// RemoveRange then detaches entries with long names too, and SweepGarbage counts those names toward its budget.
func (f *Forest) DeferLongNames() { f.cache.defersLongNames = true }

// countDeferredSlots returns what the long names of the slots in [start, end) add to a budget.
func (c *pageCache) countDeferredSlots(p *page, start, end int) (slotCount int) {
	for index := start; c.defersLongNames && p.isLeaf() && index < end; index++ {
		name, _ := c.decodeEntry(p, index)
		slotCount += name.getLength() / deferredNameBytes
	}
	return slotCount
}

// RemoveRange removes the entries with ranks in [start, end), which must exist. It accesses a number of pages
// proportional to the tree's height, because it detaches whole subtrees, which SweepGarbage frees later.
// It first passes each entry that it removes directly to onRemove, which may be nil and may modify other trees.
func (t *Tree) RemoveRange(start, end int, onRemove func(Entry)) {
	// A merge within this loop would move entries of the range into the boundary leaf, one leaf at a time.
	for start < end && t.SeekRank(start) {
		end -= t.removeSlotRun(end-start, onRemove)
	}
	for rank := max(start-1, 0); rank <= start && rank < t.GetCount(); rank++ {
		t.rebalanceBoundary(rank)
	}
}

// rebalanceBoundary merges the underfull pages above the entry with rank. An only child gets a sibling when its
// parent merges, so each level may need a pass of its own.
func (t *Tree) rebalanceBoundary(rank int) {
	for range t.root.getLevel() {
		oldPageCount := t.cache.pageCount
		if t.SeekRank(rank) && t.makePathDirty() {
			t.rebalancePath(splitEvenly)
		}
		if t.cache.pageCount == oldPageCount {
			return
		}
	}
}

// removeSlotRun removes at most maxCount entries from the cursor on, as adjacent slots of the highest possible page.
// No page but the root becomes empty.
func (t *Tree) removeSlotRun(maxCount int, onRemove func(Entry)) (removedCount int) {
	depth := len(t.path) - 1
	for depth > 0 && t.path[depth].index == 0 && t.path[depth].page.getEntryCount() <= maxCount {
		depth--
	}
	if t.path = t.path[:depth+1]; !t.makePathDirty() {
		return 0
	}
	p, start := t.path[depth].page, t.path[depth].index
	end := min(start+maxCount, p.slotCount)
	if t.cache.countDeferredSlots(p, start, end) > 0 {
		t.detachEntries(p, start, end)
		return end - start
	}
	for end = start; end < p.slotCount && removedCount+p.countEntriesAt(end) <= maxCount && t.cache.err == nil; end++ {
		removedCount += p.countEntriesAt(end)
		if !p.isLeaf() {
			t.garbage.pushSubtree(p, end)
		} else if onRemove != nil {
			onRemove(Entry{t.cache, p, end})
		}
	}
	t.cache.deleteSlots(p, start, end)
	t.addToAncestors(-removedCount)
	return removedCount
}

// detachEntries moves the entries in [start, end) of the cursor's dirty leaf to a new page in the garbage.
func (t *Tree) detachEntries(leaf *page, start, end int) {
	detached := t.cache.allocatePage()
	detached.resetPage(leaf.getKind(), 0)
	for index := start; index < end; index++ {
		detached.insertSlot(detached.slotCount, leaf.getSlot(index))
	}
	leaf.removeSlots(start, end)
	t.addToAncestors(start - end)
	t.garbage.pushReference(leaf.getKind(), 0, detached.number, end-start)
}

// pushSubtree appends the child of parent at index to a tree of kindGarbage.
func (t *Tree) pushSubtree(parent *page, index int) {
	t.pushReference(parent.getKind(), parent.getLevel()-1, parent.getChildNumber(index), parent.countEntriesAt(index))
}

func (t *Tree) pushReference(kind Kind, level int, number uint64, entryCount int) {
	value := append(make([]byte, 0, garbageEntryBytes), byte(kind), byte(level))
	t.SeekRank(t.GetCount())
	t.Insert(Key{}, appendReference(value, number, entryCount))
}

// releaseSlots frees the overflow pages of p, and appends its children to a tree of kindGarbage.
func (t *Tree) releaseSlots(p *page) {
	for index := range p.slotCount {
		if t.cache.freeOverflowPages(p, index); !p.isLeaf() {
			t.pushSubtree(p, index)
		}
	}
}

// ClearTrees removes the entries of all trees, and leaves their pages to SweepGarbage.
func (f *Forest) ClearTrees() {
	for kind := range kindGarbage {
		root := &f.trees[kind].root
		f.trees[kindGarbage].releaseSlots(root)
		root.slotCount = 0
	}
}

// HasGarbage reports whether SweepGarbage has pages to free.
func (f *Forest) HasGarbage() bool { return f.trees[kindGarbage].root.slotCount > 0 }

// SweepGarbage frees detached pages until their slots number at least slotBudget, or none remains.
// It first passes each of their entries to onRemove, which may be nil and may modify the trees.
func (f *Forest) SweepGarbage(slotBudget int, onRemove func(Kind, Entry)) {
	f.sweepPages(slotBudget, true, onRemove)
}

// SweepShortEntries is SweepGarbage that stops before a page to which DeferLongNames applies.
func (f *Forest) SweepShortEntries(slotBudget int, onRemove func(Kind, Entry)) {
	f.sweepPages(slotBudget, false, onRemove)
}

func (f *Forest) sweepPages(slotBudget int, includesLongNames bool, onRemove func(Kind, Entry)) {
	c, garbage := &f.cache, &f.trees[kindGarbage]
	for slotBudget > 0 && f.HasGarbage() && c.err == nil && garbage.SeekRank(garbage.GetCount()-1) {
		p := c.loadDetachedSubtree(garbage.GetEntry())
		if p == nil {
			return
		}
		deferredSlotCount := c.countDeferredSlots(p, 0, p.slotCount)
		if deferredSlotCount > 0 && !includesLongNames {
			return
		}
		garbage.Remove()
		c.freePage(p.number)
		for index := 0; onRemove != nil && p.isLeaf() && index < p.slotCount && c.err == nil; index++ {
			onRemove(p.getKind(), Entry{c, p, index})
		}
		garbage.releaseSlots(p)
		slotBudget -= p.slotCount + deferredSlotCount
	}
}

// loadDetachedSubtree returns the page that an entry of kindGarbage refers to, or nil after a failure.
func (c *pageCache) loadDetachedSubtree(entry Entry) *page {
	value := entry.LoadValue()
	if len(value) != garbageEntryBytes || Kind(value[0]) >= kindGarbage {
		c.reportCorruption(entry.leaf.number, "a reference to a detached subtree is invalid")
		return nil
	}
	subtree := reference(value[2:])
	return c.loadSubtree(subtree.getNumber(), Kind(value[0]), int(value[1]), subtree.getSize())
}
