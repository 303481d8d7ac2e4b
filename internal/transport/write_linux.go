package transport

import (
	"syscall"
	"unsafe"
)

// writeNonBlocking returns how much of buffer a non-blocking socket accepts; 0 after an error.
// It does not notify the scheduler, whose monitor thread syscall.Write would wake each time.
func writeNonBlocking(descriptor uintptr, buffer []byte) int {
	size, _, _ := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	return max(int(size), 0)
}
