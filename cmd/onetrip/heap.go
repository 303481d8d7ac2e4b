package main

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// hugeHeapBytes covers the heap of a node at the full load.
const hugeHeapBytes = 1 << 30

// adviseHugeHeap asks for huge pages for the Go heap, which many distributions give only on request. The advice
// belongs to the addresses of one allocation, which is never touched, and which later allocations reuse.
// See journal/huge-pages.md.
func adviseHugeHeap() {
	_ = unix.Madvise(make([]byte, hugeHeapBytes), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses the hint.
	debug.FreeOSMemory()
}
