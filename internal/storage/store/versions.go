package store

import (
	"fmt"
	"sync/atomic"

	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/fingerprint"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/versiontable"
)

// VersionStore is a TokenStore whose memory is a version table, in place of the row table and the layers in memory. Its files
// are the same. The caller writes to the table, and passes its batches to Publish instead of Apply.
//
// Scans and snapshots see the published batches. Point reads see the latest writes, unless they go to GetPublishedRows.
type VersionStore struct {
	*TokenStore
	cache *versionCache
	// flushCount rises after a flush has opened its view, and before it changes the stored rows.
	flushCount atomic.Uint64
	flusher    versionFlusher // needs spillMutex
}

// OpenWithVersions is OpenWithTokens for a VersionStore. decodePosition returns the position of a header, which may be empty.
func OpenWithVersions(directory string, options Options, decodePosition func(header []byte) order.Position) (*VersionStore, []byte, error) {
	cache := &versionCache{decodePosition: decodePosition}
	options.newCache = func(files *fileStore) rowCache {
		cache.files = files
		cache.Clear()
		return cache
	}
	files, header, err := OpenWithTokens(directory, options)
	if err != nil {
		return nil, nil, err
	}
	return &VersionStore{TokenStore: files, cache: cache}, header, nil
}

// JoinValue returns the whole row of a value of the table, whose shared part is the string of a record.
func JoinValue(value versiontable.Value) []byte {
	if value.Shared == nil {
		return value.Head
	}
	joined, err := (&rowformat.LargeValue{Suffix: value.Shared}).JoinRow(value.Head, nil)
	if err != nil {
		panic(fmt.Sprintf("store: the head %q of a shared value is not a record: %v", value.Head, err))
	}
	return joined
}

// GetTable returns the table, which Loader.Install replaces.
func (s *VersionStore) GetTable() *versiontable.Table { return s.cache.getTable() }

// Apply must not be called, since the table would hide its writes.
func (s *VersionStore) Apply([]Write, []byte) {
	panic("store: a VersionStore accepts writes only through its table")
}

// ApplyStreamed must not be called either.
func (s *VersionStore) ApplyStreamed(writes []Write, header []byte, _ func(Write) []byte) {
	s.Apply(writes, header)
}

// CorrectTokenSummaries is that of TokenStore. It flushes first, because the summaries describe only flushed tokens, and its
// caller needs all that are published. For other callers a missing token is only dropped later.
func (s *VersionStore) CorrectTokenSummaries() {
	s.Flush()
	s.TokenStore.CorrectTokenSummaries()
}

// GetSizeBytes is that of TokenStore, with the unflushed versions.
func (s *VersionStore) GetSizeBytes() uint64 {
	_, unflushedBytes := s.GetTable().MeasureUnflushed()
	return s.TokenStore.GetSizeBytes() + uint64(unflushedBytes)
}

// Close implements Store. No write to the table may overlap or follow it.
func (s *VersionStore) Close() error {
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		s.Flush()
	}()
	select {
	case <-flushed:
	case <-s.GetFailureSignal():
	}
	err := s.TokenStore.Close()
	if err == nil {
		s.GetTable().Close()
	}
	return err
}

// generationTable is a table, and the generation that has its stored rows.
type generationTable struct {
	*versiontable.Table
	generation *generation
}

// versionCache implements rowCache. The store's writeMutex is held to change it.
type versionCache struct {
	files                             *fileStore
	decodePosition                    func(header []byte) order.Position
	current                           atomic.Pointer[generationTable]
	limitBytes, fingerprintLimitBytes int64
	loadedRows                        []rowkey.Lookup // a buffer
	// cleanRequestCount counts the requests since the running cleaner last started. It is 0 while none runs.
	cleanRequestCount atomic.Int64
}

func (c *versionCache) getTable() *versiontable.Table { return c.current.Load().Table }

// Clear replaces the table by an empty one for the current generation.
func (c *versionCache) Clear() {
	g := c.files.acquireCurrent()
	if g == nil {
		return
	}
	defer g.releaseReference()
	options := versiontable.Options{Position: c.decodePosition(*c.files.storedHeader.Load()), Join: JoinValue}
	options.Classes[rowformat.RowCompactToken], options.Classes[c.files.options.IndexPrefix] = versiontable.Transient, versiontable.Unindexed
	table := versiontable.New(options)
	if c.limitBytes > 0 { // Otherwise SetLimit follows.
		table.SetLimit(c.limitBytes, c.fingerprintLimitBytes)
	}
	if previous := c.current.Swap(&generationTable{table, g}); previous != nil {
		previous.Close()
	}
}

func (c *versionCache) SetLimit(limitBytes, fingerprintLimitBytes int64) {
	c.limitBytes, c.fingerprintLimitBytes = limitBytes, fingerprintLimitBytes
	c.getTable().SetLimit(limitBytes, fingerprintLimitBytes)
	c.requestCleaning()
}

// requestCleaning makes a goroutine call Clean after this call.
func (c *versionCache) requestCleaning() {
	if c.cleanRequestCount.Add(1) > 1 {
		return
	}
	go func() {
		for servedCount := int64(1); servedCount > 0; servedCount = c.cleanRequestCount.Add(-servedCount) {
			c.getTable().Clean()
		}
	}()
}

// LoadRows needs rows that were read under the same hold of writeMutex, which a flush takes to finish.
func (c *versionCache) LoadRows(rows []Write) {
	c.loadedRows = c.loadedRows[:0]
	for index := range rows {
		c.loadedRows = append(c.loadedRows, rowkey.Lookup{Key: rows[index].GetKey(), Hash: rows[index].GetHash(), Value: rows[index].Value, Exists: true})
	}
	if table := c.getTable(); !table.LoadRows(table.GetTicket(), c.loadedRows) {
		panic("store: a flush finished, or the version table was closed, during a step of the warm-up")
	}
}

func (c *versionCache) MarkComplete() {
	c.loadedRows = nil
	c.getTable().MarkComplete()
}

func (c *versionCache) SetFilter(filter *fingerprint.Filter) { c.getTable().SetFilter(filter) }
func (c *versionCache) HasDroppedKeys() bool                 { return c.getTable().HasDroppedKeys() }
func (c *versionCache) IsComplete() bool                     { return c.getTable().IsComplete() }
func (c *versionCache) MayHaveEvicted(keys []order.KeyHash) bool {
	return c.getTable().MayHaveEvicted(keys)
}
func (c *versionCache) GetLiveSize() int64 { return c.getTable().GetStatistics().LiveBytes }
