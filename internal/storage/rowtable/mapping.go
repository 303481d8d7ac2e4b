package rowtable

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageSize = 2 << 20
	// minHugeTableSize is the table size from which new mappings use huge pages. Those save page faults
	// and TLB misses, but are resident in full from their first byte.
	minHugeTableSize = 16 << 20
)

// mapping is zeroed memory outside the Go heap.
type mapping struct {
	memory []byte
	region []byte // memory and its alignment padding, which is never resident
}

// mapMemory panics if the operating system has no memory, as the Go allocator does.
func mapMemory(size int, useHugePages bool) mapping {
	if !useHugePages || size != hugePageSize {
		return mapAligned(size, 1)
	}
	m := mapAligned(size, hugePageSize)
	m.populateHugePage()
	return m
}

func mapAligned(size, alignment int) mapping {
	region, err := unix.Mmap(-1, 0, size+alignment-1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("rowtable: map %d bytes: %v", size, err))
	}
	memory := region[-uintptr(unsafe.Pointer(&region[0]))%uintptr(alignment):][:size:size]
	return mapping{memory, region}
}

func (m mapping) unmapMemory() {
	if err := unix.Munmap(m.region); err != nil {
		panic(fmt.Sprintf("rowtable: unmap %d bytes: %v", len(m.region), err))
	}
}
