package main

import (
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/platform/limits"
)

const (
	hugePageBytes    = 2 << 20
	prefaultInterval = 100 * time.Millisecond
	// maxPrefaultedBytes exceeds what a saturated node allocates in two prefaultIntervals.
	maxPrefaultedBytes = 48 << 20
)

// adviseHugeHeap asks for huge pages for the Go heap, which many distributions give only on request. The advice
// belongs to the addresses of one allocation, which is never touched, and which later allocations reuse.
// See journal/design/huge-pages.md.
func adviseHugeHeap() {
	// The runtime cannot return part of a huge page for good, so most of a limited heap keeps small ones.
	size := min(limits.FullLoadHeapBytes, limits.GetHeapLimit()/4)
	// Grow does not clear memory. make clears all of an allocation if any of its pages was used before.
	var allocation strings.Builder
	allocation.Grow(size)
	allocation.WriteByte(0)
	// A kernel without huge pages refuses the hint.
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(allocation.String()), size), unix.MADV_HUGEPAGE)
	prefaulter := heapPrefaulter{start: uintptr(unsafe.Pointer(unsafe.StringData(allocation.String()))), size: uintptr(size), retainedBytes: uintptr(size)}
	allocation.Reset()
	debug.FreeOSMemory()
	go prefaulter.followHeap()
}

// heapPrefaulter faults in the pages that a growing heap will use next, since the first touch of a huge page can
// stall a fiber for milliseconds. The runtime allocates the lowest free addresses first.
type heapPrefaulter struct {
	// start and size describe addresses that the runtime has mapped, and never unmaps.
	start, size   uintptr
	retainedBytes uintptr
}

func (p *heapPrefaulter) followHeap() {
	var samples []metrics.Sample
	for _, class := range []string{"objects", "unused", "free", "stacks"} {
		samples = append(samples, metrics.Sample{Name: "/memory/classes/heap/" + class + ":bytes"})
	}
	for range time.Tick(prefaultInterval) {
		metrics.Read(samples)
		var retainedBytes uintptr
		for _, sample := range samples {
			retainedBytes += uintptr(sample.Value.Uint64())
		}
		// One call for each page, because it delays mmap and munmap. A kernel before 5.14 refuses it.
		for offset, end := p.selectRange(retainedBytes); offset < end; offset += hugePageBytes {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, p.start+offset, min(hugePageBytes, end-offset), unix.MADV_POPULATE_WRITE)
		}
	}
}

// selectRange returns the offsets to fault in. The range is empty unless retainedBytes has grown, and shorter after a slow growth.
func (p *heapPrefaulter) selectRange(retainedBytes uintptr) (offset, end uintptr) {
	growth := retainedBytes - min(p.retainedBytes, retainedBytes)
	if p.retainedBytes = retainedBytes; growth == 0 {
		return 0, 0
	}
	return retainedBytes &^ (hugePageBytes - 1), min(retainedBytes+min(8*growth, retainedBytes/2, maxPrefaultedBytes), p.size)
}
