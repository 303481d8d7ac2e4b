package btree

import (
	"bytes"
	"cmp"
)

// verifier traverses subtrees in key order.
type verifier struct {
	cache        *pageCache
	isReferenced map[uint64]bool
	// previousKey is the last key or separator of the current tree. Only a key may equal a preceding separator.
	previousKey  Key
	isAfterEntry bool
}

// VerifyPages loads every page, and returns an ErrCorrupt unless each is valid and referenced once, the keys of each
// tree are in order, and the page count is exact. Its time and memory are proportional to the forest's size.
func (f *Forest) VerifyPages() error {
	c, isReferenced := &f.cache, map[uint64]bool{}
	for kind := range treeKindCount {
		if root := &f.trees[kind].root; root.slotCount > 0 {
			(&verifier{cache: c, isReferenced: isReferenced}).verifySubtree(root)
		}
	}
	garbage := &f.trees[kindGarbage]
	garbage.VisitRange(0, garbage.GetCount(), false, func(entry Entry) bool {
		(&verifier{cache: c, isReferenced: isReferenced}).verifySubtree(c.loadDetachedSubtree(entry))
		return true
	})
	if uint64(len(isReferenced)) != c.pageCount {
		f.ReportCorruption("the page count differs from the number of referenced pages")
	}
	return c.err
}

func (v *verifier) markReferenced(number uint64) {
	if v.isReferenced[number] {
		v.cache.reportCorruption(number, "the page is referenced twice")
	}
	v.isReferenced[number] = true
}

// verifySubtree does nothing after a failure, when p may be nil.
func (v *verifier) verifySubtree(p *page) {
	c := v.cache
	if c.err != nil {
		return
	}
	if isRoot := p.number == 0; !isRoot {
		v.markReferenced(p.number)
	}
	if ValidatePage(p.data) != nil || !p.isLeaf() && (p.getSortKey(0) != 0 || p.getBodyOffset(1) != 0) {
		c.reportCorruption(p.number, "a slot is invalid")
	}
	for index := 0; index < p.slotCount && c.err == nil; index++ {
		if p.isLeaf() || index > 0 {
			v.verifyEntry(p, index)
		}
		if !p.isLeaf() {
			v.verifySubtree(c.loadChild(p, index))
		}
	}
}

func (v *verifier) verifyField(f field) []byte {
	if f.isLong {
		v.markReferenced(f.getReference().getNumber())
	}
	return v.cache.loadField(f)
}

func (v *verifier) verifyEntry(p *page, index int) {
	name, value := v.cache.decodeEntry(p, index)
	key := Key{p.getSortKey(index), v.verifyField(name)}
	if v.verifyField(value); name.isLong && !bytes.HasPrefix(key.Name, name.data[:longNamePrefixBytes]) {
		v.cache.reportCorruption(p.number, "a long name differs from its prefix")
	}
	comparison := cmp.Or(cmp.Compare(key.SortKey, v.previousKey.SortKey), bytes.Compare(key.Name, v.previousKey.Name))
	if p.keyBytes > 0 && (comparison < 0 || comparison == 0 && v.isAfterEntry) {
		v.cache.reportCorruption(p.number, "the keys are out of order")
	}
	v.previousKey, v.isAfterEntry = key, p.isLeaf()
}
