package store

import "github.com/vurelia/onetrip/internal/storage/sortedrun"

// Statistics describes the memory of a store at a recent time.
type Statistics struct {
	// IsResident is true while point reads never reach the disk.
	IsResident bool
	// MemoryBytes is the size of the row table without replaced versions, and of the indexes of tokens and files. Rows are
	// evicted from about 95% of MemoryLimitBytes.
	MemoryBytes, MemoryLimitBytes int64
	// DiskReadCount counts the point reads since Open that the row table could not answer.
	DiskReadCount uint64
}

func (s *fileStore) GetStatistics() Statistics {
	return Statistics{s.IsResident(), s.table.GetLiveSize() + s.countIndexBytes(), s.options.Cache.getTableLimit(), s.diskReadCount.Load()}
}

// GetSizeBytes returns the size of the store's layers and token files, obsolete versions included.
func (s *TokenStore) GetSizeBytes() uint64 {
	snapshot := s.acquireSnapshot()
	defer snapshot.Close()
	_, unflushedBytes := snapshot.generation.measureUnflushedBatches()
	return uint64(sortedrun.MeasureLayers(snapshot.getFileLayers()...).FileBytes+unflushedBytes) + s.tokens.Load().GetFileBytes()
}
