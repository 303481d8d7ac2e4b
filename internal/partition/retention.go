package partition

import (
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/platform/limits"
)

const (
	// cacheBytesPerRetainedByte sizes the log that is kept for a disconnected site by the partition's share of
	// the cache. A larger store takes longer to restart, and to copy.
	cacheBytesPerRetainedByte = 8
	// rowBytesPerRetainedByte raises that size once the cache has more rows. A snapshot then takes longer than executing
	// that much log, and needs more disk space. See journal/design/restart-time.md.
	rowBytesPerRetainedByte = 3
	// heapBytesPerRetainedByte bounds the log that is kept for any site by the partition's share of the heap.
	heapBytesPerRetainedByte = 3
	// heapBytesPerExchangeByte bounds ExchangeCacheBytes likewise. The four generations with inputs take an eighth of the share.
	heapBytesPerExchangeByte = 32
)

// getHeapShare returns the partition's share of the node's heap limit.
func (o *Options) getHeapShare() int {
	nodeCount := max(len(o.Cluster.GetSiteNodes(o.Site)), 1)
	return limits.GetHeapLimit() / max((o.Cluster.PartitionCount+nodeCount-1)/nodeCount, 1)
}

// fitRetention adapts the bounds of the retained log and inputs to the partition's shares of the cache and of the heap.
func fitRetention(bounds *replica.Limits, cacheBytes, heapBytes int) {
	bounds.ExchangeCacheBytes = min(bounds.ExchangeCacheBytes, heapBytes/heapBytesPerExchangeByte)
	bounds.MaxRetainedBytes = min(bounds.MaxRetainedBytes, heapBytes/heapBytesPerRetainedByte)
	bounds.RetainedBytes = max(bounds.RetainedBytes, cacheBytes/cacheBytesPerRetainedByte)
	for bounds.GetConnectedRetentionBytes() > heapBytes/heapBytesPerRetainedByte {
		bounds.RetainedBytes /= 2
	}
}

// computeRetainedBytes returns the RetainedBytes for rowBytes of cached rows. bounds is a result of fitRetention.
func computeRetainedBytes(bounds replica.Limits, rowBytes, heapBytes int) int {
	raised := replica.Limits{RetainedBytes: rowBytes / rowBytesPerRetainedByte}
	excessBytes := max(raised.GetConnectedRetentionBytes()-heapBytes/heapBytesPerRetainedByte, 0)
	return max(bounds.RetainedBytes, raised.RetainedBytes-excessBytes)
}

// updateRetention follows the size of the store.
func (p *Partition) updateRetention() {
	p.replica.SetRetainedBytes(computeRetainedBytes(p.initialLimits, int(p.options.Machine.GetStoreStatistics().MemoryBytes), p.heapShare))
}

// rewriteLogIfNeeded keeps this partition from retaining the other partitions' released records.
func (p *Partition) rewriteLogIfNeeded() {
	id := uint16(p.options.ID)
	if p.options.Log.SetNeededBytes(id, p.GetStatus().RetainedBytes); p.options.Log.NeedsRewrite(id) {
		p.replica.RewriteLog()
	}
}
