package rowtable

import (
	"sync/atomic"
	"unsafe"
)

// prefetchCount is the number of rows whose cache misses overlap.
const prefetchCount = 32

// prefetchRows loads the slots of up to prefetchCount tags, and then the first cache line of each row
// that they name.
func (t *Table) prefetchRows(tags []tag) {
	t.index.prefetchSlots(tags)
	var rows [prefetchCount]row
	rowCount := 0
	for _, tag := range tags {
		p := t.index.getPage(tag)
		for slotIndex := tag.getHomeIndex(); p.getSlot(slotIndex) != emptySlot; slotIndex = getNextIndex(slotIndex) {
			if s := p.getSlot(slotIndex); s.getTag() == tag {
				rows[rowCount] = t.getRow(s.getAddress())
				rowCount++
				break
			}
		}
	}
	for _, r := range rows[:rowCount] {
		atomic.LoadUint32((*uint32)(unsafe.Pointer(&r[0]))) // the compiler would drop a plain load
	}
}
