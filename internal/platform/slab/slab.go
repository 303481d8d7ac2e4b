// Package slab divides one allocation among many short slices of similar lifetime, and reuses the array of a queue.
package slab

// Allocator holds the unused part of its current slab. It never reuses memory: the garbage collector
// frees a slab once none of its slices is reachable. The zero value is ready for use.
type Allocator[T any] struct{ unused []T }

// AllocateSlice returns length zero elements without spare capacity. If they do not fit the current slab, it starts one
// of slabLength elements. A length above an eighth of slabLength gets its own allocation instead.
func (a *Allocator[T]) AllocateSlice(length, slabLength int) []T {
	if length > len(a.unused) {
		if length > slabLength/8 {
			return make([]T, length)
		}
		a.unused = make([]T, slabLength)
	}
	allocated := a.unused[:length:length]
	a.unused = a.unused[length:]
	return allocated
}
