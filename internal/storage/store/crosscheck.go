package store

// IsServedAsStored implements Snapshot.
func (s fileSnapshot) IsServedAsStored(key, value []byte) bool {
	store := s.generation.store
	return isIndexKey(store, key) || store.table.MatchesRow(key, value, true) || store.servesLatestRow(key)
}

// StartComparison implements Snapshot.
func (s fileSnapshot) StartComparison() { s.generation.store.table.ResetMatches() }

// FindUnstoredKey implements Snapshot.
func (s fileSnapshot) FindUnstoredKey(shouldContinue func() bool) []byte {
	store := s.generation.store
	for key := range store.table.ListUnmatchedKeys() {
		if !store.servesLatestRow(key) {
			return key
		}
		if !shouldContinue() {
			break
		}
	}
	return nil
}

// servesLatestRow takes writeMutex only for a row that seems to differ from its latest version.
func (s *fileStore) servesLatestRow(key []byte) bool {
	if s.matchesLatestRow(key) {
		return true
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	return s.matchesLatestRow(key)
}

// matchesLatestRow compares the row table with the current generation. A false result is certain only under writeMutex.
func (s *fileStore) matchesLatestRow(key []byte) bool {
	snapshot := s.acquireSnapshot()
	if snapshot.generation == nil {
		return true
	}
	reader := snapshot.newRowReader()
	defer reader.Close()
	value, exists := reader.findValue(key)
	return s.table.MatchesRow(key, value, exists)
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
