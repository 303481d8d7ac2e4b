package main

import (
	"cmp"
	"log/slog"
	"os"
	"runtime/debug"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/platform/limits"
)

// applyMemoryLimit derives from memoryBytes the defaults of cluster.CacheBytes and of GOMEMLIMIT.
func applyMemoryLimit(cluster *config.Cluster, memoryBytes int64, logger *slog.Logger) {
	cluster.CacheBytes = cmp.Or(cluster.CacheBytes, limits.ComputeDefaultCacheBytes(memoryBytes))
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limits.ComputeHeapLimit(memoryBytes, cluster.CacheBytes))
	}
	logger.Info("memory limits", "memory_bytes", memoryBytes, "cache_bytes", cluster.CacheBytes, "heap_bytes", limits.GetHeapLimit())
	if limits.IsCacheTooLarge(memoryBytes, cluster.CacheBytes) {
		logger.Warn("cache_bytes is too large for the node's memory; omit it, or lower it", "default_cache_bytes", limits.ComputeDefaultCacheBytes(memoryBytes))
	}
}
