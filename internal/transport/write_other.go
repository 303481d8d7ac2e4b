//go:build !linux

package transport

import "syscall"

// writeNonBlocking returns how much of buffer a non-blocking socket accepts; 0 after an error.
func writeNonBlocking(descriptor uintptr, buffer []byte) int {
	size, _ := syscall.Write(int(descriptor), buffer)
	return max(size, 0)
}
