package store

import "iter"

// IsServedAsStored implements Snapshot.
func (s fileSnapshot) IsServedAsStored(key, value []byte) bool {
	store := s.generation.store
	return isIndexKey(store, key) || store.table.MatchesRow(key, value, true) || store.servesLatestRow(key, store.table.MatchesRow)
}

// StartComparison implements Snapshot.
func (s fileSnapshot) StartComparison() { s.generation.store.table.ResetMatches() }

// FindUnstoredKey implements Snapshot.
func (s fileSnapshot) FindUnstoredKey(shouldContinue func() bool) []byte {
	store := s.generation.store
	return findDifferingKey(store.table.ListUnmatchedKeys(), func(key []byte) bool { return store.servesLatestRow(key, store.table.MatchesRow) }, shouldContinue)
}

func findDifferingKey(keys iter.Seq[[]byte], isServedAsStored func(key []byte) bool, shouldContinue func() bool) []byte {
	for key := range keys {
		if !isServedAsStored(key) {
			return key
		}
		if !shouldContinue() {
			break
		}
	}
	return nil
}

// rowMatcher reports whether the table in memory agrees with a stored row.
type rowMatcher func(key, value []byte, exists bool) bool

// servesLatestRow takes writeMutex only for a row that seems to differ from its latest version.
func (s *fileStore) servesLatestRow(key []byte, matchesRow rowMatcher) bool {
	if s.matchesLatestRow(key, matchesRow) {
		return true
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.matchesLatestRow(key, matchesRow)
}

// matchesLatestRow compares the table with the current generation. A false result is certain only under writeMutex.
func (s *fileStore) matchesLatestRow(key []byte, matchesRow rowMatcher) bool {
	snapshot := s.acquireSnapshot()
	if snapshot.generation == nil {
		return true
	}
	reader := snapshot.newRowReader()
	defer reader.Close()
	value, exists := reader.findValue(key)
	return matchesRow(key, value, exists)
}

// IsServedAsStored implements Snapshot. A token has no copy in the row table.
func (s *tokenSnapshot) IsServedAsStored(key, value []byte) bool {
	return isCompactToken(key) || s.otherRows.IsServedAsStored(key, value)
}

// StartComparison implements Snapshot.
func (s *tokenSnapshot) StartComparison() { s.otherRows.StartComparison() }

// FindUnstoredKey implements Snapshot.
func (s *tokenSnapshot) FindUnstoredKey(shouldContinue func() bool) []byte {
	return s.otherRows.FindUnstoredKey(shouldContinue)
}
