package limits

import (
	"testing"
	"time"
)

func TestDescriptorsLeaveRoomForStorage(t *testing.T) {
	for _, limit := range []int{128, 256, 1024, 4096, 20000, 65536, 131072, maxDescriptors} {
		d := divideDescriptors(limit)
		remaining := limit - d.ClientConnections - d.AdminConnections - d.PeerHandshakes - 2*d.Streams - d.Tables
		if remaining < min(limit*3/16, 1536) || min(d.AdminConnections, d.PeerHandshakes) < 4 || d.ClientConnections < min(limit/2, maxClientConnections) {
			t.Errorf("a limit of %d is divided into %+v, which leaves %d", limit, d, remaining)
		}
	}
}

func TestMemoryDefaultsFitTheLimit(t *testing.T) {
	for memoryBytes := int64(256 << 20); memoryBytes <= 1<<40; memoryBytes += memoryBytes / 3 {
		cacheBytes := ComputeDefaultCacheBytes(memoryBytes)
		heapBytes := ComputeHeapLimit(memoryBytes, cacheBytes)
		if cacheBytes+heapBytes+overheadBytes > memoryBytes || IsCacheTooLarge(memoryBytes, cacheBytes) {
			t.Errorf("a cache of %d and a heap of %d do not fit %d bytes", cacheBytes, heapBytes, memoryBytes)
		}
		if memoryBytes >= 7<<30 && (cacheBytes != MaxDefaultCacheBytes || heapBytes < 3*FullLoadHeapBytes) {
			t.Errorf("%d bytes give a cache of only %d and a heap of only %d", memoryBytes, cacheBytes, heapBytes)
		}
	}
}

func TestHeapLimitCoversFileIndexesOfLargeNode(t *testing.T) {
	const memoryBytes, cacheBytes = 64 << 30, 60 << 30
	if heapBytes := ComputeHeapLimit(memoryBytes, cacheBytes); heapBytes < cacheBytes/16+2*FullLoadHeapBytes {
		t.Errorf("the heap limit is only %d", heapBytes)
	}
}

type fakeConnection struct{ isClosed bool }

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestConnectionSetClosesLeastRecentlyUsed(t *testing.T) {
	var active, idle, removed, newest fakeConnection
	set := NewConnectionSet(2)
	set.AddConnection(&removed)
	set.RemoveConnection(&removed)
	set.SetUseTime(&removed, time.Time{})
	set.AddConnection(&active)
	set.AddConnection(&idle)
	set.SetUseTime(&active, time.Now().Add(time.Hour))
	set.AddConnection(&newest)
	if !idle.isClosed || active.isClosed || removed.isClosed || newest.isClosed {
		t.Errorf("idle %v, active %v, removed %v, newest %v; expected only the first to be closed", idle, active, removed, newest)
	}
}
