package offheap

import "golang.org/x/sys/unix"

// PopulateHugePage backs m.Memory with a huge page now. That takes milliseconds in a virtual machine, and
// in a page fault, unlike in a system call, it would delay a garbage collection that stops the world.
// Both calls are hints, which older kernels refuse.
func (m Mapping) PopulateHugePage() {
	// With equal flags on the padding, the kernel merges adjacent regions. Otherwise each counts twice toward vm.max_map_count.
	_ = unix.Madvise(m.region, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(m.Memory, unix.MADV_POPULATE_WRITE)
}
