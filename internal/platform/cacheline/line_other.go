//go:build !amd64 && !arm64

package cacheline

func prefetchLine(uintptr) {}
