package btree

// splitPolicy selects the index at which a page splits. An insertion at either end of a tree splits there, so that
// sequential insertions leave full pages. Only splitEvenly also merges underfull pages.
type splitPolicy uint8

const (
	splitEvenly splitPolicy = iota
	splitAfterFirst
	splitBeforeLast
)

// rebalancePath restores, from the leaf upward, that no page of a dirty path is empty or overfull.
func (t *Tree) rebalancePath(policy splitPolicy) {
	c := t.cache
	for depth := len(t.path) - 1; depth > 0 && c.err == nil; depth-- {
		child, parent, index := t.path[depth].page, t.path[depth-1].page, t.path[depth-1].index
		switch {
		case child.slotCount == 0:
			c.freePage(child.number)
			c.deleteSlots(parent, index, index+1)
		case child.isOverfull():
			c.splitChild(parent, index, child, policy)
		case policy == splitEvenly && child.isUnderfull() && parent.slotCount > 1:
			c.mergeChildren(parent, max(index-1, 0))
		}
	}
	t.rebalanceRoot(policy)
}

// rebalanceRoot adds a level above an overfull root, and removes the levels that have one child.
func (t *Tree) rebalanceRoot(policy splitPolicy) {
	c, root := t.cache, &t.root
	if c.err == nil && root.isOverfull() {
		child := c.allocatePage()
		child.resetPage(t.kind, root.getLevel())
		root.moveSlots(0, child)
		root.resetPage(t.kind, child.getLevel()+1)
		root.insertSlot(0, slot{childNumber: child.number, entryCount: child.getEntryCount()})
		c.splitChild(root, 0, child, policy)
	}
	for root.slotCount == 1 && !root.isLeaf() {
		child := c.loadChild(root, 0)
		if !c.makeDirty(child) {
			return
		}
		root.resetPage(t.kind, child.getLevel())
		child.moveSlots(0, root)
		c.freePage(child.number)
	}
}

// deleteSlots removes the slots in [start, end) of a dirty page, and frees their overflow pages but not their children.
func (c *pageCache) deleteSlots(p *page, start, end int) {
	for index := start; index < end; index++ {
		c.freeOverflowPages(p, index)
	}
	if p.removeSlots(start, end); start == 0 && p.slotCount > 0 && !p.isLeaf() {
		c.freeOverflowPages(p, 0)
		p.setSeparator(0, 0, nil)
	}
}

// splitChild moves the last slots of left, the child of parent at index, to a new page. Both arguments must be dirty.
func (c *pageCache) splitChild(parent *page, index int, left *page, policy splitPolicy) {
	splitIndex := 1
	switch policy {
	case splitBeforeLast:
		splitIndex = left.slotCount - 1
	case splitEvenly:
		splitIndex = left.findMiddleSlot()
	}
	right := c.allocatePage()
	right.resetPage(left.getKind(), left.getLevel())
	left.moveSlots(splitIndex, right)
	separator := right.getSlot(0)
	if right.isLeaf() {
		separator.body = c.encodeBody(c.findSeparatorName(left, right), nil)
	}
	separator.childNumber, separator.entryCount = right.number, right.getEntryCount()
	parent.addEntryCount(index, -separator.entryCount)
	if parent.insertSlot(index+1, separator); !right.isLeaf() {
		right.setSeparator(0, 0, nil) // parent now owns its overflow page.
	}
}

// findSeparatorName returns the shortest name that, with the first sort key of right, separates two adjacent leaves.
func (c *pageCache) findSeparatorName(left, right *page) []byte {
	last, first := Entry{c, left, left.slotCount - 1}, Entry{c, right, 0}
	if last.GetSortKey() != first.GetSortKey() {
		return nil
	}
	lastName, firstName := last.LoadName(), first.LoadName()
	for index := range firstName {
		if index == len(lastName) || lastName[index] != firstName[index] {
			return firstName[:index+1]
		}
	}
	return firstName
}

// mergeChildren joins the children of a dirty parent at index and index+1, and splits the result if it is overfull.
func (c *pageCache) mergeChildren(parent *page, index int) {
	left, right := c.loadChild(parent, index), c.loadChild(parent, index+1)
	if left == right {
		c.reportCorruption(parent.number, "two slots refer to the same child")
	}
	if !c.makeDirty(left) || !c.makeDirty(right) {
		return
	}
	separator := parent.getSlot(index + 1)
	if right.isLeaf() {
		c.freeOverflowPages(parent, index+1)
	} else {
		right.setSeparator(0, separator.sortKey, separator.body)
	}
	parent.removeSlots(index+1, index+2)
	parent.addEntryCount(index, separator.entryCount)
	right.moveSlots(0, left)
	if c.freePage(right.number); left.isOverfull() {
		c.splitChild(parent, index, left, splitEvenly)
	}
}
