package partition

import (
	"testing"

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
