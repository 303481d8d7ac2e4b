//go:build amd64 || arm64

package cacheline

// prefetchLine is one instruction that Go does not expose. It never faults.
func prefetchLine(address uintptr)
