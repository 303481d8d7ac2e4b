// Package cacheline starts to load memory into the processor's cache, without waiting for it.
//
// A wide-area round trip passes between a command's arrival and its execution, so its memory has left the cache by
// then. A miss that waits for the previous one costs about twenty times as much as one that overlaps with others.
// A batch therefore prefetches one level of pointers for all its items at a time. See journal/design/cache-misses.md.
package cacheline

import "unsafe"

const (
	lineSize = 64
	// maxObjectSize bounds one call of Prefetch.
	maxObjectSize = 8 * lineSize
	// maxSliceSize bounds one call of PrefetchSlice. The processor follows a longer sequential read by itself.
	maxSliceSize = 4 * lineSize
)

// Prefetch loads the object that pointer names, unless it is nil.
func Prefetch[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(uintptr(unsafe.Pointer(pointer)), min(unsafe.Sizeof(*pointer), maxObjectSize))
	}
}

// PrefetchSlice loads the first elements of a slice.
func PrefetchSlice[T any](elements []T) {
	if len(elements) > 0 {
		prefetchRange(uintptr(unsafe.Pointer(&elements[0])), min(uintptr(len(elements))*unsafe.Sizeof(elements[0]), maxSliceSize))
	}
}

func prefetchRange(start, size uintptr) {
	prefetchLines(start&^(lineSize-1), start+size)
}

// closure is the start of the object to which a func value points. Its first word is the address of the code.
type closure struct{ _, firstCaptured uintptr }

func getClosure[A any](callback func(A)) *closure { return *(**closure)(unsafe.Pointer(&callback)) }

// PrefetchCallback loads the closure of callback, unless that is nil.
func PrefetchCallback[A any](callback func(A)) { Prefetch(getClosure(callback)) }

// PrefetchReceiver follows PrefetchCallback. It loads size bytes of the receiver of a method value, or of the object to
// which the first captured variable of a closure points. For any other callback it loads an arbitrary address, without a fault.
func PrefetchReceiver[A any](callback func(A), size uintptr) {
	if callback != nil {
		prefetchRange(getClosure(callback).firstCaptured, size)
	}
}
