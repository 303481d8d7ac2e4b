package partition

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/limits"
)

func TestRetentionFitsSmallHeapAndIsWholeOnLargeOne(t *testing.T) {
	for memoryBytes, expected := range map[int64]int{256 << 20: 6 << 20, 8 << 30: 384 << 20} {
		bounds, cacheBytes := replica.NewLimits(config.DefaultStatusInterval), limits.ComputeDefaultCacheBytes(memoryBytes)
		heapBytes := int(limits.ComputeHeapLimit(memoryBytes, cacheBytes))
		if fitRetention(&bounds, int(cacheBytes), heapBytes); bounds.MaxRetainedBytes > heapBytes/heapBytesPerRetainedByte {
			t.Errorf("MaxRetainedBytes is %d with a heap of %d bytes", bounds.MaxRetainedBytes, heapBytes)
		}
		if bounds.RetainedBytes != expected {
			t.Errorf("a node with %d bytes retains %d, expected %d", memoryBytes, bounds.RetainedBytes, expected)
		}
	}
}

func TestRetentionGrowsWithRowsWithinHeapLimit(t *testing.T) {
	const cacheBytes = 3 << 30
	for _, c := range []struct{ rowBytes, heapBytes, expected int }{
		{rowBytes: 0, heapBytes: 12 << 30, expected: 384 << 20},
		{rowBytes: 1 << 30, heapBytes: 12 << 30, expected: 384 << 20},
		{rowBytes: cacheBytes, heapBytes: 12 << 30, expected: 1 << 30},
		{rowBytes: cacheBytes, heapBytes: 3 << 30, expected: 832 << 20},
		{rowBytes: cacheBytes, heapBytes: 150 << 20, expected: 6 << 20},
	} {
		bounds := replica.NewLimits(config.DefaultStatusInterval)
		fitRetention(&bounds, cacheBytes, c.heapBytes)
		if actual := computeRetainedBytes(bounds, c.rowBytes, c.heapBytes); actual != c.expected {
			t.Errorf("%+v retains %d bytes", c, actual)
		}
	}
}

func TestExchangeCachesOfManyPartitionsFitSmallHeap(t *testing.T) {
	const heapBytes, partitionCount, generationCount = 146 << 20, 16, 6
	bounds := replica.NewLimits(time.Millisecond)
	fitRetention(&bounds, 2<<20, heapBytes/partitionCount)
	if byteCount := partitionCount * generationCount * bounds.ExchangeCacheBytes; byteCount == 0 || byteCount > heapBytes/4 {
		t.Errorf("the caches may take %d bytes of a heap of %d, expected up to a quarter", byteCount, heapBytes)
	}
}
