package main

// fingerprintMutations breaks each rule that keeps the row table from hiding a row or returning a stale one.
var fingerprintMutations = []mutation{
	{"row table: an absent key removes another's fingerprint", "rowtable/table.go",
		"write.IsOverwrite || isStored(write.Key)", "true",
		"rowtable.TestCollidingKeyNeverHidesAnEvictedRow"},
	{"row table: a key that is not loaded removes another's fingerprint", "rowtable/table.go",
		"t.hasAllKeys.Load() && (write.IsOverwrite", "(write.IsOverwrite",
		"rowtable.TestCollidingKeyNeverHidesAnEvictedRow"},
	{"row table: a snapshot's filter lacks the keys of its changes", "store/loader.go",
		"; !write.IsDeleted {", "; write.IsDeleted {",
		"store.TestAbsentRowsNeedNoDiskFromTheInstallationOn"},
	{"row table: a row that was written during its read is cached", "store/resident.go",
		"return isStale", "return isStale && false",
		"store.TestGetManyCachesRowsButNeverStaleOnes"},
	{"row table: a new long row counts as an overwrite", "machine/batch.go",
		"version{body: c.body}.hasStoredBody()", "c.exists",
		"machine.TestOnlyRowsThatExtendStoredOnesAreOverwrites"},
	{"store: a read of a long row ignores the runs", "store/lookup.go",
		"findInRuns(g.getRuns(nil), rowKey)", "findInRuns(nil, rowKey)",
		"store.TestReadOfLongRowPrefersTheRuns"},
}
