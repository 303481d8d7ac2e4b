//go:build amd64 || arm64

package cacheline

// prefetchLines runs an instruction that Go does not expose for start, and for each later line below end. It never faults.
func prefetchLines(start, end uintptr)

// prefetchAddresses runs that instruction for each of addresses.
//
//go:noescape
func prefetchAddresses(addresses []uintptr)
