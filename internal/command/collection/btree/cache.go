package btree

import (
	"errors"
	"fmt"
)

var (
	// ErrNotResident is the error of a Store for a page that is only on disk. The caller repeats the whole
	// transaction once the page is in memory.
	ErrNotResident = errors.New("the page is not in memory")
	// ErrCorrupt is wrapped by the error for a missing or malformed page or descriptor.
	ErrCorrupt = errors.New("corrupt collection")
)

// Generation is the namespace of one forest's page numbers. No two forests with pages in one hash slot may share it.
type Generation struct {
	// OwnerHash is the hash of the key that owned the forest when it got its first page.
	OwnerHash uint64
	// Nonce distinguishes the forests of that key.
	Nonce uint64
}

// PageID identifies a page within a hash slot. Numbers start at 1, and are not reused within a generation.
type PageID struct {
	Generation
	Number uint64
}

// Store holds the pages of one hash slot, as one transaction sees them.
type Store interface {
	// GetPage returns nil if the page does not exist. The result is never modified, and must stay valid and
	// unchanged until the Forest is saved or reopened.
	GetPage(id PageID) ([]byte, error)
	// PutPage must copy data.
	PutPage(id PageID, data []byte)
	// DeletePage deletes a page that need not be in memory.
	DeletePage(id PageID)
}

const (
	// unindexedPageCount covers an operation on one member, which therefore uses no map.
	unindexedPageCount = 16
	// maxRetainedPageCount bounds the page buffers that are kept for the next operation.
	maxRetainedPageCount = 256
)

// pageCache holds the pages that were accessed since resetCache, and buffers their modifications until flushPages.
type pageCache struct {
	store      Store
	generation Generation
	// lastNumber is the highest allocated page number, and lastStoredNumber its value in the opened descriptor.
	lastNumber, lastStoredNumber uint64
	// pageCount counts the allocated pages that are not freed.
	pageCount uint64
	// pages is in order of first access. Its spare capacity holds reusable pages.
	pages []*page
	// pagesByNumber indexes pages[unindexedPageCount:].
	pagesByNumber map[uint64]*page
	bodyBuffer    [maxBodyBytes]byte
	// defersLongNames is set by Forest.DeferLongNames.
	defersLongNames bool
	// err is the first failure.
	err error
}

func (c *pageCache) resetCache(store Store) {
	for _, p := range c.pages {
		p.data = nil
	}
	if len(c.pages) > maxRetainedPageCount {
		c.pages = append([]*page(nil), c.pages[:maxRetainedPageCount]...)
	}
	c.store, c.pages, c.pagesByNumber, c.err = store, c.pages[:0], nil, nil
	c.generation, c.lastNumber, c.lastStoredNumber, c.pageCount, c.defersLongNames = Generation{}, 0, 0, 0, false
}

func (c *pageCache) recordError(err error) {
	if c.err == nil {
		c.err = err
	}
}

// reportCorruption records an ErrCorrupt. Page 0 is a root.
func (c *pageCache) reportCorruption(number uint64, reason string) {
	c.recordError(fmt.Errorf("%w: page %d of generation %x: %s", ErrCorrupt, number, c.generation, reason))
}

func (c *pageCache) findPage(number uint64) *page {
	for _, p := range c.pages[:min(len(c.pages), unindexedPageCount)] {
		if p.number == number {
			return p
		}
	}
	return c.pagesByNumber[number]
}

func (c *pageCache) addPage(number uint64) *page {
	index := len(c.pages)
	if index < cap(c.pages) && c.pages[:index+1][index] != nil {
		c.pages = c.pages[:index+1]
	} else {
		c.pages = append(c.pages, new(page))
	}
	p := c.pages[index]
	p.number, p.isDirty, p.isFreed = number, false, false
	if index >= unindexedPageCount {
		if c.pagesByNumber == nil {
			c.pagesByNumber = map[uint64]*page{}
		}
		c.pagesByNumber[number] = p
	}
	return p
}

func (c *pageCache) allocatePage() *page {
	c.lastNumber++
	c.pageCount++
	return c.addPage(c.lastNumber)
}

// resolveNumber returns the cached page with this number, which has no data if it is new to the cache, or nil after a failure.
func (c *pageCache) resolveNumber(number uint64) *page {
	p := c.findPage(number)
	switch {
	case c.err != nil:
		return nil
	case number == 0 || number > c.lastNumber || p != nil && p.isFreed:
		c.reportCorruption(number, "the page is referenced but not allocated")
		return nil
	case p == nil:
		return c.addPage(number)
	}
	return p
}

func (c *pageCache) freePage(number uint64) {
	if p := c.resolveNumber(number); p != nil {
		p.isFreed = true
		c.pageCount--
	}
}

// fetchPage returns a page whose data is not empty, or nil after a failure.
func (c *pageCache) fetchPage(number uint64) *page {
	p := c.resolveNumber(number)
	if p == nil || p.data != nil {
		return p
	}
	if p.data, c.err = c.store.GetPage(PageID{c.generation, number}); c.err != nil {
		return nil
	}
	if len(p.data) == 0 {
		c.reportCorruption(number, "the page does not exist")
		return nil
	}
	return p
}

// loadSubtree returns the top page of a subtree with the given properties, or nil after a failure.
// Since levels decrease, no corrupt reference can form a cycle.
func (c *pageCache) loadSubtree(number uint64, kind Kind, level, entryCount int) *page {
	p := c.fetchPage(number)
	if p != nil && (!p.parseHeader(kind) || p.getLevel() != level || p.getEntryCount() != entryCount) {
		c.reportCorruption(number, "the header is invalid or differs from the reference to the page")
		return nil
	}
	return p
}

func (c *pageCache) loadChild(parent *page, index int) *page {
	return c.loadSubtree(parent.getChildNumber(index), parent.getKind(), parent.getLevel()-1, parent.countEntriesAt(index))
}

// makeDirty gives p its own copy of its data. It reports false after a failure, when p may be nil.
func (c *pageCache) makeDirty(p *page) bool {
	if c.err == nil && !p.isDirty {
		if p.data, p.isDirty = append(p.getBuffer(), p.data...), true; !p.hasOrderedSlots() {
			c.reportCorruption(p.number, "the offsets or counts of the slots are out of order")
		}
	}
	return c.err == nil
}

func (c *pageCache) flushPages() {
	for _, p := range c.pages {
		switch id := (PageID{c.generation, p.number}); {
		case p.isFreed && p.number <= c.lastStoredNumber:
			c.store.DeletePage(id)
		case p.isDirty && !p.isFreed:
			c.store.PutPage(id, p.data)
		}
	}
}
