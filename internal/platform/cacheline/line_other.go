//go:build !amd64 && !arm64

package cacheline

func prefetchLines(_, _ uintptr) {}

func prefetchAddresses([]uintptr) {}
