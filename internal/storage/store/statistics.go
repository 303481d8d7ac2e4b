package store

// Statistics describes the memory of a store at a recent time.
type Statistics struct {
	// IsResident is true while point reads never reach the disk.
	IsResident bool
	// MemoryBytes is the size of the row table without replaced versions, and of the token index. Rows are
	// evicted from about 95% of MemoryLimitBytes.
	MemoryBytes, MemoryLimitBytes int64
	// DiskReadCount counts the point reads since Open that the row table could not answer.
	DiskReadCount uint64
}

func (s *pebbleStore) GetStatistics() Statistics {
	return Statistics{s.IsResident(), s.table.GetLiveSize() + s.tokenIndexBytes.Load(), s.options.Cache.getTableLimit(), s.diskReadCount.Load()}
}

// GetSizeBytes returns the size of the store's tables, runs and token files, obsolete versions included.
func (s *TokenStore) GetSizeBytes() uint64 {
	g := s.acquireCurrent()
	defer g.releaseReference()
	byteCount := uint64(g.database.Metrics().Total().TablesSize) + s.tokens.Load().GetFileBytes()
	for _, r := range g.getRuns(nil) {
		byteCount += uint64(len(r.data))
	}
	return byteCount
}
