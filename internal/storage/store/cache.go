package store

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

const (
	defaultCacheBytes = 8 << 20
	// warmUpTimeout bounds the time for which the Open calls of a node wait for their row tables, in all.
	warmUpTimeout = 20 * time.Second
)

// Cache is the memory budget of a node's stores, which divide it equally. Memory is allocated only as data arrives.
type Cache struct {
	lengths        rowformat.LengthTable
	descriptors    *semaphore.Weighted // bounds the open files of all stores
	sizeBytes      int64
	warmUpDeadline time.Time

	mutex  sync.Mutex
	stores map[*fileStore]struct{}
}

// NewCache returns a Cache that holds up to sizeBytes.
func NewCache(sizeBytes int64) *Cache {
	return &Cache{
		descriptors:    semaphore.NewWeighted(int64(limits.GetDescriptors().Tables)),
		sizeBytes:      sizeBytes,
		warmUpDeadline: time.Now().Add(warmUpTimeout),
		stores:         map[*fileStore]struct{}{},
	}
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

// updateTableLimitsLocked works in the background, since a failed store never unlocks its table.
func (c *Cache) updateTableLimitsLocked() {
	for s := range c.stores {
		go s.updateTableLimit()
	}
}

func (c *Cache) addStore(s *fileStore) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updateTableLimitsLocked()
	c.stores[s] = struct{}{}
}

func (c *Cache) getTableLimit() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sizeBytes / int64(max(len(c.stores), 1))
}

// getUnflushedLimit returns the bytes of one store's layers in memory, which are in the Go heap.
func (c *Cache) getUnflushedLimit() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	share := min(c.sizeBytes, int64(limits.GetHeapLimit()/8)) / int64(max(len(c.stores), 1))
	return min(max(share, minUnflushedBytes), maxUnflushedBytes)
}

func (c *Cache) removeStore(s *fileStore) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.stores, s)
	c.updateTableLimitsLocked()
}
