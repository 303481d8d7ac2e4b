package rowtable

import "golang.org/x/sys/unix"

// populateHugePage backs memory with a huge page now. That takes milliseconds in a virtual machine, and
// in a page fault, unlike in a system call, it would delay a garbage collection that stops the world.
// Both calls are hints, which older kernels refuse.
func populateHugePage(memory []byte) {
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE)
}
