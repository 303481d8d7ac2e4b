package limits

import (
	"math"
	"runtime/debug"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// MaxDefaultCacheBytes is the default cache of a node with enough memory.
	MaxDefaultCacheBytes = 3 << 30
	// MinDefaultCacheBytes is the default cache of the smallest node.
	MinDefaultCacheBytes = 8 << 20
	// baseBytes is the memory of which the default cache takes no share.
	baseBytes = 192 << 20
	// overheadBytes, and a sixteenth of what the cache leaves, cover the executable, the C allocator and the kernel's buffers.
	overheadBytes = 64 << 20
	// FullLoadHeapBytes covers the Go heap of a node at the full load.
	FullLoadHeapBytes = 1 << 30
)

// GetMemoryLimit returns the limit of the process's control group, or the machine's memory if that is less.
func GetMemoryLimit() int64 {
	limit := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if value, err := readLimit(); err == nil { // An error means that this source sets no limit.
			limit = min(limit, value)
		}
	}
	return int64(limit)
}

// ComputeDefaultCacheBytes returns the default of cache_bytes for a node with memoryBytes.
func ComputeDefaultCacheBytes(memoryBytes int64) int64 {
	return min(max((memoryBytes-baseBytes)/2, MinDefaultCacheBytes), MaxDefaultCacheBytes)
}

// ComputeHeapLimit returns the part of memoryBytes that a cache of cacheBytes leaves to the Go runtime. A cache
// takes memory only as data arrives, so one that is too large does not reduce the result below a working minimum.
func ComputeHeapLimit(memoryBytes, cacheBytes int64) int64 {
	remainingBytes := memoryBytes - cacheBytes
	// The indexes of files count toward the cache but are on the Go heap. They get a sixteenth of a cache beyond the default.
	fileIndexBytes := max(min(cacheBytes, memoryBytes)-MaxDefaultCacheBytes, 0) / 16
	return max(remainingBytes-remainingBytes/16-overheadBytes, getMinHeapBytes(memoryBytes)) + fileIndexBytes
}

// IsCacheTooLarge reports whether a full cache of cacheBytes would leave too little of memoryBytes.
func IsCacheTooLarge(memoryBytes, cacheBytes int64) bool {
	return memoryBytes-cacheBytes < getMinHeapBytes(memoryBytes)
}

func getMinHeapBytes(memoryBytes int64) int64 { return min(memoryBytes/2, FullLoadHeapBytes) }

// GetHeapLimit returns the Go runtime's soft memory limit, from which buffers on the heap derive their bounds.
func GetHeapLimit() int { return int(debug.SetMemoryLimit(-1)) }
