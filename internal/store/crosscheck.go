package store

// IsServedAsStored implements Snapshot. Only a row that seems to differ from its latest version takes writeMutex.
func (s *pebbleSnapshot) IsServedAsStored(key, value []byte) bool {
	store := s.generation.store
	if isIndexKey(store, key) || store.table.MatchesRow(key, value, true) || store.matchesLatestRow(key) {
		return true
	}
	store.writeMutex.Lock()
	defer store.writeMutex.Unlock()
	return store.matchesLatestRow(key)
}

// matchesLatestRow compares the row table with the current generation. A false result is certain only under writeMutex.
func (s *pebbleStore) matchesLatestRow(key []byte) (isMatch bool) {
	g := s.acquireCurrent()
	if g == nil {
		return true
	}
	defer g.releaseReference()
	if g.visitLongRow(appendRowKey(nil, key), func(value []byte) { isMatch = s.table.MatchesRow(key, value, true) }) {
		return isMatch
	}
	return s.table.MatchesRow(key, nil, false)
}

// IsServedAsStored implements Snapshot. A token has no copy in the row table.
func (s *tokenSnapshot) IsServedAsStored(key, value []byte) bool {
	return isCompactToken(key) || s.otherRows.IsServedAsStored(key, value)
}
