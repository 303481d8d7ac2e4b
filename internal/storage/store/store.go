// Package store keeps the checkpointed rows of one partition: an ordered map whose batches become
// durable atomically and in order, but only some time after they are applied. A stack of sorted layers holds
// the rows on disk, and a memory-resident table answers point reads.
//
// Reads and writes return no error. When one fails, the store calls Options.OnFailure and blocks
// the calling goroutine forever, so that no reply can be derived from a failed operation.
package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowkey"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/storage/rowtable"
)

var (
	// ErrDamaged reports that durable data is corrupted or missing.
	ErrDamaged = diskfile.ErrDamaged
	// ErrVersion reports an intact store in a format version that this binary does not read.
	ErrVersion = diskfile.ErrVersion
)

// Write sets or deletes one row.
type Write = rowtable.Write

// Scanner visits rows in key order.
type Scanner interface {
	// Scan visits the rows in [from, to) until visit returns false. A nil to is unbounded.
	// The arguments of visit are valid only during that call.
	Scan(from, to []byte, visit func(key, value []byte) bool)
}

// Store is the storage engine of a partition. Its methods are safe for concurrent use, except that
// calls to Apply and Loader.Install must be serialized, and a point read during Apply may see either
// version of each row.
type Store interface {
	Scanner
	// ScanBounded is like Scan, but examines at most keyLimit keys, deleted ones included. If that ends the scan,
	// it returns a key above from at which to continue. keyLimit must be positive.
	ScanBounded(from, to []byte, keyLimit int, visit func(key, value []byte) bool) (nextKey []byte)
	// GetResident appends the value of key to buffer, without I/O or waiting for Apply. If isKnown is
	// false, the answer is not in memory and the caller must use Get or GetMany.
	GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool)
	// ResolveResident is GetResident for many rows outside the index, but may skip any. It overwrites elements of rows.
	ResolveResident(buffer []byte, rows []*rowkey.Lookup) (extended []byte)
	// MayHaveEvicted reports false only if GetResident knows every record that keys declare.
	MayHaveEvicted(keys []order.KeyHash) bool
	// PrefetchFingerprints prepares for calls of MayHaveEvicted with any of keys. It affects only speed.
	PrefetchFingerprints(keys []order.KeyHash)
	// IsResident reports whether GetResident knows every key outside the index at present.
	IsResident() bool
	// GetStatistics does no I/O and does not wait for Apply.
	GetStatistics() Statistics
	// Get returns a copy of the value of key. It reads the disk if the answer is not in memory.
	Get(key string) (value []byte, exists bool)
	// GetMany passes a copy of the value of each key to visit, in order, until visit returns false.
	// It reads the layers, and caches the rows.
	GetMany(keys []string, visit func(index int, value []byte, exists bool) bool)
	// Apply atomically applies writes and replaces the header. It retains neither. The keys must be
	// distinct, and sorted ones are applied faster. It overwrites their ReplacedSize.
	Apply(writes []Write, header []byte)
	// Flush makes every applied batch durable. It reports false if the store is closed.
	Flush() bool
	// NewSnapshot returns the current rows. The snapshot outlives Loader.Install and Close.
	NewSnapshot() Snapshot
	// NewLoader starts a replacement for the store's whole content.
	NewLoader() (Loader, error)
	// Close flushes and closes the store. After a failure it returns that error at once.
	Close() error
	// GetFailureSignal returns a channel that is closed once the store has failed.
	GetFailureSignal() <-chan struct{}
}

// Snapshot is an immutable view of a Store.
type Snapshot interface {
	Scanner
	// IsServedAsStored reports false if a point read of key would now differ from the latest stored row.
	// value is the row at any earlier time, which saves reading an unchanged one.
	IsServedAsStored(key, value []byte) bool
	// StartComparison precedes a pass that calls IsServedAsStored for every row, on this snapshot or later ones.
	StartComparison()
	// FindUnstoredKey ends such a pass. It returns a key that a point read would find although no row has it, or nil.
	// It calls shouldContinue after each read from disk, which only the rows that the pass has not seen need.
	FindUnstoredKey(shouldContinue func() bool) []byte
	Close()
}

// Loader builds a replacement for a Store's content. It must end with Install or Discard.
type Loader interface {
	// Add appends a row. Keys must be strictly ascending.
	Add(key, value []byte) error
	// AddChanges adds a batch with distinct keys, and retains none of its memory. The batches apply in
	// order after all the rows, including those that are added later. A ReplacedSize only estimates the garbage.
	AddChanges(writes []Write) error
	// Finish makes the rows and header durable.
	Finish(header []byte) error
	// Install replaces the store's content, atomically under crashes. It follows Finish.
	Install() error
	// Discard deletes the rows. It does nothing after Install or Discard.
	Discard()
}

// Options configures a Store.
type Options struct {
	// Cache defaults to a private cache of 8 MiB.
	Cache *Cache
	// IndexPrefix, unless it is 0, is the first byte of the keys that are read by scans. Their rows take no room in
	// the row table, so a point read of one reaches the disk.
	IndexPrefix byte
	// BeforeFlush, unless nil, is called before applied batches become durable, on any goroutine.
	BeforeFlush func()
	// manifestPrefix is a second IndexPrefix, which OpenWithTokens sets.
	manifestPrefix byte
	// OnFailure is called at most once, on any goroutine, and should end the process. The error wraps
	// ErrDamaged if data is corrupted, and then so does that of the next Open. After diskfile.ErrUnreadable,
	// the next Open fails only if a file is still unreadable. The default panics.
	OnFailure func(error)
	// FileSystem defaults to the operating system's.
	FileSystem vfs.FS
}
