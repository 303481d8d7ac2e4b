package main

import (
	"bytes"
	"log/slog"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func getPeakResidentBytes(t *testing.T) int64 {
	var usage syscall.Rusage
	testutil.RequireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Maxrss << 10
}

func TestHugeHeapAdviceTouchesNoMemory(t *testing.T) {
	initialBytes := getPeakResidentBytes(t)
	// The heap then ends with used, free pages that the runtime has not returned, and the advice's allocation starts in them.
	for range 8 {
		runtime.KeepAlive(bytes.Repeat([]byte{1}, 32<<20))
		runtime.GC()
		adviseHugeHeap()
	}
	if growth := getPeakResidentBytes(t) - initialBytes; growth > limits.FullLoadHeapBytes/4 {
		t.Errorf("the peak resident memory grew by %d MiB", growth>>20)
	}
}

func TestMemoryLimitSetsOnlyOmittedValues(t *testing.T) {
	const memoryBytes, explicitBytes = 256 << 20, 1 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(explicitBytes))
	logger, cluster := slog.New(slog.DiscardHandler), &config.Cluster{CacheBytes: explicitBytes}
	t.Setenv("GOMEMLIMIT", "1GiB")
	if applyMemoryLimit(cluster, memoryBytes, logger); cluster.CacheBytes != explicitBytes || limits.GetHeapLimit() != explicitBytes {
		t.Errorf("explicit values became a cache of %d and a heap of %d", cluster.CacheBytes, limits.GetHeapLimit())
	}
	t.Setenv("GOMEMLIMIT", "")
	cluster.CacheBytes = 0
	if applyMemoryLimit(cluster, memoryBytes, logger); cluster.CacheBytes == 0 || int(cluster.CacheBytes)+limits.GetHeapLimit() > memoryBytes {
		t.Errorf("a cache of %d and a heap of %d do not fit %d bytes", cluster.CacheBytes, limits.GetHeapLimit(), memoryBytes)
	}
}

func TestPrefaulterFollowsOnlyGrowth(t *testing.T) {
	prefaulter := heapPrefaulter{size: 1024 << 20, retainedBytes: 1024 << 20}
	for _, step := range []struct{ retained, offset, end uintptr }{
		{8, 0, 0}, {8, 0, 0}, {20, 20, 30}, {200, 200, 248}, {201, 200, 209}, {150, 0, 0}, {1000, 1000, 1024},
	} {
		if offset, end := prefaulter.selectRange(step.retained << 20); offset != step.offset<<20 || end != step.end<<20 {
			t.Errorf("the range at %d MiB is %d to %d MiB, expected %d to %d", step.retained, offset>>20, end>>20, step.offset, step.end)
		}
	}
}
