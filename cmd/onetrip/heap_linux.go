package main

import (
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/limits"
)

// adviseHugeHeap asks for huge pages for the Go heap, which many distributions give only on request. The advice
// belongs to the addresses of one allocation, which is never touched, and which later allocations reuse.
// See journal/huge-pages.md.
func adviseHugeHeap() {
	// The runtime cannot return part of a huge page for good, so most of a limited heap keeps small ones.
	size := min(limits.FullLoadHeapBytes, limits.GetHeapLimit()/4)
	// Grow does not clear memory. make clears all of an allocation if any of its pages was used before.
	var allocation strings.Builder
	allocation.Grow(size)
	allocation.WriteByte(0)
	// A kernel without huge pages refuses the hint.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(allocation.String()), size), unix.MADV_HUGEPAGE)
	allocation.Reset()
	debug.FreeOSMemory()
}
