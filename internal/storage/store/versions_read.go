package store

import (
	"bytes"
	"slices"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/versiontable"
)

// tableRead is AppendLatest or AppendPublished.
type tableRead func(table *versiontable.Table, buffer []byte, row *rowkey.Lookup) ([]byte, versiontable.Status)

// GetResident implements Store.
func (s *VersionStore) GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	return s.readResident((*versiontable.Table).AppendLatest, buffer, key)
}

// Get implements Store.
func (s *VersionStore) Get(key string) (value []byte, exists bool) {
	return s.readRow((*versiontable.Table).AppendLatest, key)
}

// GetMany implements Store.
func (s *VersionStore) GetMany(keys []string, visit func(index int, value []byte, exists bool) bool) {
	s.readRows((*versiontable.Table).AppendLatest, keys, visit)
}

// ResolveResident implements Store.
func (s *VersionStore) ResolveResident(buffer []byte, rows []*rowkey.Lookup) []byte {
	return s.GetTable().ResolveRows(buffer, rows)
}

// publishedRows is a VersionStore whose GetResident, Get and GetMany ignore the writes that are not published.
type publishedRows struct{ *VersionStore }

// GetPublishedRows returns a Store for GetResident, Get and GetMany at the published position. Publish must not overlap those.
func (s *VersionStore) GetPublishedRows() Store { return publishedRows{s} }

func (r publishedRows) GetResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	return r.readResident((*versiontable.Table).AppendPublished, buffer, key)
}

func (r publishedRows) Get(key string) (value []byte, exists bool) {
	return r.readRow((*versiontable.Table).AppendPublished, key)
}

func (r publishedRows) GetMany(keys []string, visit func(index int, value []byte, exists bool) bool) {
	r.readRows((*versiontable.Table).AppendPublished, keys, visit)
}

// readResident asks the token table after the version table, since a token leaves that only once the former has it.
func (s *VersionStore) readResident(read tableRead, buffer, key []byte) (extended []byte, exists, isKnown bool) {
	if isIndexKey(s.fileStore, key) {
		return buffer, false, false
	}
	row := rowkey.NewLookup(key)
	if extended, status := read(s.GetTable(), buffer, &row); status != versiontable.Unknown {
		return extended, status == versiontable.Present, true
	}
	return s.GetStoredResident(buffer, key)
}

// GetStoredResident is GetResident for a key that the table does not know. It answers only for tokens.
func (s *VersionStore) GetStoredResident(buffer, key []byte) (extended []byte, exists, isKnown bool) {
	if isCompactToken(key) || s.IsAbsentLegacyToken(key) {
		return s.TokenStore.GetResident(buffer, key)
	}
	return buffer, false, false
}

func (s *VersionStore) readRow(read tableRead, key string) (value []byte, exists bool) {
	if isIndexKey(s.fileStore, key) {
		s.Scan([]byte(key), []byte(key+"\x00"), func(_, found []byte) bool {
			value, exists = bytes.Clone(found), true
			return false
		})
		return value, exists
	}
	if value, exists, isKnown := s.readResident(read, nil, []byte(key)); isKnown {
		return value, exists
	}
	return s.TokenStore.Get(key)
}

// readRows reads the rows that the table does not know together, and caches them.
func (s *VersionStore) readRows(read tableRead, keys []string, visit func(index int, value []byte, exists bool) bool) {
	table := s.GetTable()
	ticket := table.GetTicket()
	rows, missingKeys := make([]rowkey.Lookup, len(keys)), []string(nil)
	for index, key := range keys {
		row := &rows[index]
		row.SetKey([]byte(key))
		if row.Value, row.Exists, row.IsResolved = s.readResident(read, nil, row.Key); !row.IsResolved {
			missingKeys = append(missingKeys, key)
		}
	}
	var filled []rowkey.Lookup
	next, shouldContinue := 0, true
	// visitResolved visits the rows before the next missing one.
	visitResolved := func() bool {
		for ; shouldContinue && next < len(rows) && rows[next].IsResolved; next++ {
			shouldContinue = visit(next, rows[next].Value, rows[next].Exists)
		}
		return shouldContinue
	}
	if visitResolved() {
		s.readStoredRows(missingKeys, func(_ int, value []byte, exists bool) bool {
			row := &rows[next]
			row.Value, row.Exists, row.IsResolved = value, exists, true
			filled = append(filled, rowkey.Lookup{Key: row.Key, Hash: row.Hash, Value: bytes.Clone(value), Exists: exists})
			return visitResolved()
		})
	}
	if len(filled) > 0 && table.CacheRows(ticket, filled) {
		s.cache.requestCleaning()
	}
}

// readStoredRows is GetMany for the files alone.
func (s *VersionStore) readStoredRows(keys []string, visit func(index int, value []byte, exists bool) bool) {
	reader := s.acquireSnapshot().newRowReader()
	defer reader.Close()
	for index, key := range keys {
		reader.prefetchAhead(keys, index)
		read := reader.readRow
		if isCompactToken(key) {
			read = s.TokenStore.Get
		}
		if value, exists := read(key); !visit(index, value, exists) {
			return
		}
	}
}

// RecordWrite must precede each write to the table.
func (s *VersionStore) RecordWrite(key []byte, valueSize int) {
	if rowformat.IsLegacyToken(key) {
		s.mayHaveLegacyTokens.Store(true)
	}
	s.options.Cache.lengths.RecordRow(convertToString(key), valueSize)
}

// PrefetchRows loads into the processor's cache what the table's writer needs to read rows. It overwrites elements of rows.
func (s *VersionStore) PrefetchRows(rows []*rowkey.Lookup) {
	tokens := s.tokens.Load()
	s.GetTable().PrefetchRows(slices.DeleteFunc(rows, func(row *rowkey.Lookup) bool {
		if isCompactToken(row.Key) {
			tokens.PrefetchKey(row.Key)
		}
		return s.IsAbsentLegacyToken(row.Key)
	}))
}
