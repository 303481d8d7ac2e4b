package store

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	defaultCacheBytes = 8 << 20
	// The block cache takes a quarter of a Cache up to this size, and at least a sixteenth.
	preferredBlockCacheBytes = 256 << 20
	// warmUpTimeout bounds the time for which the Open calls of a node wait for their row tables, in all.
	warmUpTimeout = 15 * time.Second
)

// Cache is the memory budget of a node's stores. Pebble's block cache, to which memtables are
// charged, takes a part, and the row tables of the open stores divide the rest equally. Memory is
// allocated only as data arrives.
type Cache struct {
	blocks         *pebble.Cache
	tableBytes     int64
	warmUpDeadline time.Time

	mutex  sync.Mutex
	stores map[*pebbleStore]struct{}
}

// NewCache returns a Cache that holds up to sizeBytes.
func NewCache(sizeBytes int64) *Cache {
	blockBytes := max(min(sizeBytes/4, preferredBlockCacheBytes), sizeBytes/16)
	return &Cache{
		blocks:         pebble.NewCache(blockBytes),
		tableBytes:     sizeBytes - blockBytes,
		warmUpDeadline: time.Now().Add(warmUpTimeout),
		stores:         map[*pebbleStore]struct{}{},
	}
}

// Close frees the cache once the stores that use it are closed.
func (c *Cache) Close() { c.blocks.Unref() }

// addStore reduces the shares of the other stores in the background, since a failed store never
// unlocks its table.
func (c *Cache) addStore(s *pebbleStore) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for other := range c.stores {
		go other.updateTableLimit()
	}
	c.stores[s] = struct{}{}
}

func (c *Cache) getTableLimit() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.tableBytes / int64(max(len(c.stores), 1))
}

func (c *Cache) removeStore(s *pebbleStore) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.stores, s)
}
