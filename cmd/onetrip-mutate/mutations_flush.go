package main

// flushMutations breaks each rule by which the store omits a tombstone, skips a table or picks a compaction.
var flushMutations = []mutation{
	{"flush: the tombstone of a stored index row is omitted", "storage/store/flush.go",
		"return bytes.Compare(key, f.gapEnd) < 0", "return bytes.Compare(key, f.gapEnd) <= 0",
		"storage/store.TestEvictedRowsAndIndexMatchMapAcrossFlushesAndRestarts"},
	{"flush: a gap extends beyond the keys that its search examined", "storage/store/flush.go",
		"return nextKey", "return end",
		"storage/store.TestIndexRowsDeletedBeforeTheirFlushLeaveNoTombstones"},
	{"flush: the filter of an ingestion lacks its tombstones", "storage/store/flush.go",
		"if !isIndexRow &&", "if exists && !isIndexRow &&",
		"storage/store.TestEvictedRowsAndIndexMatchMapAcrossFlushesAndRestarts"},
	{"flush: a read of an index row skips tables", "storage/store/lookup.go",
		"if isIndexKey(g.store, key) {", "if false {",
		"storage/store.TestEvictedRowsAndIndexMatchMapAcrossFlushesAndRestarts"},
	{"compaction: Pebble's picks starve a manual one", "storage/store/generation.go",
		"2 * eagerSublevels", "8",
		"storage/store.TestCompactionOfAllLevelsEndsUnderLoad"},
}
