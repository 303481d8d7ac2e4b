package store

import (
	"bytes"
	"runtime"

	"github.com/vurelia/onetrip/internal/storage/rowkey"
	"github.com/vurelia/onetrip/internal/storage/sortedrun"
	"github.com/vurelia/onetrip/internal/storage/versiontable"
)

// versionSnapshot implements Snapshot as the unflushed changes over the stored rows.
type versionSnapshot struct {
	store   *VersionStore
	changes *versiontable.View
	stored  Snapshot
}

// openSnapshot returns the published state. Without hasTokens it must not be read in the range of the token table, and never waits for a flush.
func (s *VersionStore) openSnapshot(hasTokens bool) *versionSnapshot {
	for ; ; runtime.Gosched() {
		table, flushCount := s.cache.current.Load(), s.flushCount.Load()
		changes := table.OpenView()
		if changes == nil && table == s.cache.current.Load() {
			panic(errClosed)
		} else if changes == nil {
			continue
		}
		snapshot := &versionSnapshot{store: s, changes: changes}
		var files fileSnapshot
		if hasTokens {
			snapshot.stored = s.TokenStore.NewSnapshot()
			files = snapshot.stored.(*tokenSnapshot).otherRows.(fileSnapshot)
		} else {
			files = s.acquireSnapshot()
			snapshot.stored = files
		}
		// A flush that began meanwhile may have stored a later batch than those of changes.
		if s.flushCount.Load() == flushCount && files.generation == table.generation {
			return snapshot
		}
		snapshot.Close()
	}
}

// NewSnapshot implements Store.
func (s *VersionStore) NewSnapshot() Snapshot { return s.openSnapshot(true) }

// Scan implements Store.
func (s *VersionStore) Scan(from, to []byte, visit func(key, value []byte) bool) {
	snapshot := s.openSnapshot(overlapsTokenRange(from, to))
	defer snapshot.Close()
	snapshot.Scan(from, to, visit)
}

// ScanBounded implements Store, for a range outside the token table.
func (s *VersionStore) ScanBounded(from, to []byte, keyLimit int, visit func(key, value []byte) bool) (nextKey []byte) {
	snapshot := s.openSnapshot(false)
	defer snapshot.Close()
	merger := sortedrun.NewMerger(snapshot.stored.(fileSnapshot).layers, from, to)
	visitRow := func(row *sortedrun.Row) bool {
		if keyLimit--; keyLimit < 0 {
			nextKey = bytes.Clone(row.Key)
		}
		return keyLimit >= 0 && (row.IsDeleted || visit(row.Key, row.Value))
	}
	snapshot.mergeChanges(from, to, visitRow, func(visitStored func(*sortedrun.Row) bool) {
		for merger.Advance() && visitStored(&merger.Row) {
			continue
		}
		s.stopOnError(merger.Close())
	})
	return nextKey
}

// Scan implements Snapshot.
func (s *versionSnapshot) Scan(from, to []byte, visit func(key, value []byte) bool) {
	var stored sortedrun.Row
	s.mergeChanges(from, to, func(row *sortedrun.Row) bool { return row.IsDeleted || visit(row.Key, row.Value) }, func(visitStored func(*sortedrun.Row) bool) {
		s.stored.Scan(from, to, func(key, value []byte) bool {
			stored.Key, stored.Value = key, value
			return visitStored(&stored)
		})
	})
}

// mergeChanges visits the changes in [from, to), and those rows of scanStored that no change replaces, until visit returns false.
func (s *versionSnapshot) mergeChanges(from, to []byte, visit func(*sortedrun.Row) bool, scanStored func(visitStored func(*sortedrun.Row) bool)) {
	cursor := s.changes.NewCursor(versiontable.KeyRange{From: from, To: to})
	hasChange, shouldContinue := cursor.Advance(), true
	scanStored(func(stored *sortedrun.Row) bool {
		for comparison := 0; hasChange; {
			if comparison = bytes.Compare(cursor.Row.Key, stored.Key); comparison > 0 {
				break
			}
			if shouldContinue = visit(&cursor.Row); !shouldContinue {
				return false
			}
			if hasChange = cursor.Advance(); comparison == 0 {
				return true
			}
		}
		shouldContinue = visit(stored)
		return shouldContinue
	})
	for shouldContinue && hasChange {
		shouldContinue = visit(&cursor.Row)
		hasChange = cursor.Advance()
	}
}

// IsServedAsStored implements Snapshot. An unflushed version has no other copy, so only the digests of other replicas check it.
func (s *versionSnapshot) IsServedAsStored(key, value []byte) bool {
	if isCompactToken(key) || isIndexKey(s.store.fileStore, key) {
		return true
	}
	row := rowkey.Lookup{Key: key, Hash: rowkey.HashKey(key), Value: value, Exists: true}
	return s.store.GetTable().MatchesStoredRow(&row) || s.store.servesStoredRow(key)
}

// StartComparison implements Snapshot.
func (s *versionSnapshot) StartComparison() { s.store.GetTable().ResetMatches() }

// FindUnstoredKey implements Snapshot.
func (s *versionSnapshot) FindUnstoredKey(shouldContinue func() bool) []byte {
	return findDifferingKey(s.store.GetTable().ListUnmatchedKeys(), s.store.servesStoredRow, shouldContinue)
}

func (s *VersionStore) servesStoredRow(key []byte) bool {
	return s.servesLatestRow(key, func(key, value []byte, exists bool) bool {
		return s.GetTable().MatchesStoredRow(&rowkey.Lookup{Key: key, Hash: rowkey.HashKey(key), Value: value, Exists: exists})
	})
}

// Close implements Snapshot.
func (s *versionSnapshot) Close() {
	s.changes.Close()
	s.stored.Close()
}
