package cacheline

import "unsafe"

// burstLength exceeds the misses that a processor overlaps, and keeps a Burst cheap to zero.
const burstLength = 96

// Burst collects addresses, and prefetches them in a loop that does nothing else. The zero value is empty.
//
// A prefetch that misses the TLB does not retire before its page walk ends. Walks therefore overlap only within the
// reorder buffer, which some hashing or one mispredicted branch between two prefetches exhausts.
// See journal/design/prefetch-bursts.md.
type Burst struct {
	count     uint
	addresses [burstLength]uintptr
}

// AddLine adds the cache line of address, which need not be valid.
func (b *Burst) AddLine(address uintptr) {
	if b.count >= burstLength {
		b.PrefetchLines()
	}
	b.addresses[b.count] = address
	b.count++
}

// AddPair is AddRange for a size up to that of a line, without a loop.
func (b *Burst) AddPair(start, size uintptr) {
	b.AddLine(start)
	b.AddLine(start + size - 1)
}

// AddRange adds the cache lines of size bytes at start. Its branches depend only on size, which must be positive.
func (b *Burst) AddRange(start, size uintptr) {
	for offset := uintptr(0); offset < size-1; offset += lineSize {
		b.AddLine(start + offset)
	}
	b.AddLine(start + size - 1)
}

// AddObject adds to b the object that pointer names, without accessing it.
func AddObject[T any](b *Burst, pointer *T) {
	b.AddRange(GetAddress(pointer), min(unsafe.Sizeof(*pointer), maxObjectSize))
}

// PrefetchLines starts to load the remaining lines, and empties b.
//
//go:noinline
func (b *Burst) PrefetchLines() {
	prefetchAddresses(b.addresses[:b.count])
	b.count = 0
}

// GetAddress returns an argument for a Burst. It does not access the object.
func GetAddress[T any](pointer *T) uintptr { return uintptr(unsafe.Pointer(pointer)) }

// GetSliceAddress is GetAddress for the first element of a slice, which may be empty.
func GetSliceAddress[T any](elements []T) uintptr { return GetAddress(unsafe.SliceData(elements)) }
