package main

// flushMutations breaks each rule by which the store omits a tombstone or skips a table.
var flushMutations = []mutation{
	{"flush: the tombstone of a stored index row is omitted", "store/flush.go",
		"return bytes.Compare(key, f.gapEnd) < 0", "return bytes.Compare(key, f.gapEnd) <= 0",
		"store.TestEvictedRowsAndIndexMatchMapAcrossFlushesAndRestarts"},
	{"flush: a gap extends beyond the keys that its search examined", "store/flush.go",
		"return nextKey", "return end",
		"store.TestIndexRowsDeletedBeforeTheirFlushLeaveNoTombstones"},
	{"flush: the filter of an ingestion lacks its tombstones", "store/flush.go",
		"if !isIndexRow &&", "if exists && !isIndexRow &&",
		"store.TestEvictedRowsAndIndexMatchMapAcrossFlushesAndRestarts"},
	{"flush: a read of an index row skips tables", "store/lookup.go",
		"if isIndexKey(g.store, key) {", "if false {",
		"store.TestEvictedRowsAndIndexMatchMapAcrossFlushesAndRestarts"},
}
