// Package offheap allocates memory that the garbage collector neither scans nor reserves headroom for.
package offheap

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// HugePageSize is the size of the only mappings that can use a huge page.
	HugePageSize = 2 << 20
	// MinHugeTableSize is the table size from which new mappings use huge pages. Those save page faults
	// and TLB misses, but are resident in full from their first byte.
	MinHugeTableSize = 16 << 20
)

// Mapping is zeroed memory outside the Go heap.
type Mapping struct {
	Memory []byte
	region []byte // Memory and its alignment padding, which is never resident
}

// Map panics if the operating system has no memory, as the Go allocator does.
func Map(size int, useHugePages bool) Mapping {
	if !useHugePages || size != HugePageSize {
		return MapAligned(size, 1)
	}
	m := MapAligned(size, HugePageSize)
	m.PopulateHugePage()
	return m
}

// MapAligned is Map for memory that starts at a multiple of alignment. It populates no page.
func MapAligned(size, alignment int) Mapping {
	region, err := unix.Mmap(-1, 0, size+alignment-1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("offheap: map %d bytes: %v", size, err))
	}
	memory := region[-uintptr(unsafe.Pointer(&region[0]))%uintptr(alignment):][:size:size]
	return Mapping{memory, region}
}

// Unmap frees the memory.
func (m Mapping) Unmap() {
	if err := unix.Munmap(m.region); err != nil {
		panic(fmt.Sprintf("offheap: unmap %d bytes: %v", len(m.region), err))
	}
}
