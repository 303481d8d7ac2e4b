package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	defaultCacheBytes   = 8 << 20
	fileCacheShardCount = 4
	// The block cache takes a quarter of a Cache up to this size, and at least a sixteenth.
	preferredBlockCacheBytes = 256 << 20
	// residentBlockCacheBytes bounds the block cache until a row is evicted. It then serves only scans.
	residentBlockCacheBytes = 32 << 20
	// warmUpTimeout bounds the time for which the Open calls of a node wait for their row tables, in all.
	warmUpTimeout = 20 * time.Second
)

// Cache is the memory budget of a node's stores. Pebble's block cache
// takes a part, and the row tables of the open stores divide the rest equally. Memory is
// allocated only as data arrives.
type Cache struct {
	lengths        rowformat.LengthTable
	blocks         *pebble.Cache
	files          *pebble.FileCache // bounds the open tables of all stores
	sizeBytes      int64
	warmUpDeadline time.Time
	// growBlockCache gives the block cache its full size, at the expense of the row tables. It is idempotent.
	growBlockCache func()

	mutex      sync.Mutex
	tableBytes int64
	stores     map[*pebbleStore]struct{}
}

// NewCache returns a Cache that holds up to sizeBytes.
func NewCache(sizeBytes int64) *Cache {
	blockBytes := max(min(sizeBytes/4, preferredBlockCacheBytes), sizeBytes/16)
	reservedBytes := max(blockBytes-residentBlockCacheBytes, 0)
	c := &Cache{
		blocks:         pebble.NewCache(blockBytes),
		files:          pebble.NewFileCache(fileCacheShardCount, limits.GetDescriptors().Tables),
		sizeBytes:      sizeBytes,
		warmUpDeadline: time.Now().Add(warmUpTimeout),
		tableBytes:     sizeBytes - blockBytes + reservedBytes,
		stores:         map[*pebbleStore]struct{}{},
	}
	releaseReservation := c.blocks.Reserve(int(reservedBytes))
	c.growBlockCache = sync.OnceFunc(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.tableBytes -= reservedBytes
		c.updateTableLimitsLocked()
		releaseReservation()
	})
	return c
}

// GetLengthTable returns the lengths of the long values of all its stores, or nil if c is nil.
func (c *Cache) GetLengthTable() *rowformat.LengthTable {
	if c == nil {
		return nil
	}
	return &c.lengths
}

func (c *Cache) recordLengths(writes []Write) {
	for index := range writes {
		c.lengths.RecordRow(writes[index].Key, len(writes[index].Value))
	}
}

// Close frees the cache once the stores that use it are closed.
func (c *Cache) Close() {
	c.files.Unref()
	c.blocks.Unref()
}

// updateTableLimitsLocked works in the background, since a failed store never unlocks its table.
func (c *Cache) updateTableLimitsLocked() {
	for s := range c.stores {
		go s.updateTableLimit()
	}
}

func (c *Cache) addStore(s *pebbleStore) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTableLimitsLocked()
	c.stores[s] = struct{}{}
}

func (c *Cache) getTableLimit() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tableBytes / int64(max(len(c.stores), 1))
}

// getRunLimit returns the bytes of the runs of one store, which are in the Go heap. Each ingestion adds a
// sublevel, so a lower limit causes more compactions. A compaction or a scan holds a block of each sublevel,
// which can have longestValueBytes, so a limit below maxDeferredSublevels of those would cost more memory than it saves.
func (c *Cache) getRunLimit(longestValueBytes int) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	blockBytes := int64(maxDeferredSublevels * min(longestValueBytes, rowformat.MaxValueBytes))
	share := min(max(c.tableBytes, blockBytes), int64(limits.GetHeapLimit()/8)) / int64(max(len(c.stores), 1))
	return min(max(share, minRunBytes), maxRunBytes)
}

func (c *Cache) removeStore(s *pebbleStore) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.stores, s)
	c.updateTableLimitsLocked()
}
