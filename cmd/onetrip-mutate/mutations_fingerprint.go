package main

// fingerprintMutations breaks each rule that keeps the row table from hiding a row or returning a stale one.
var fingerprintMutations = []mutation{
	{"row table: an absent key removes another's fingerprint", "storage/rowtable/table.go",
		"write.ReplacedSize > 0", "true",
		"storage/rowtable.TestCollidingKeyNeverHidesAnEvictedRow"},
	{"row table: a key that is not loaded removes another's fingerprint", "storage/rowtable/table.go",
		"if !t.hasAllKeys.Load() {", "if false {",
		"storage/rowtable.TestCollidingKeyNeverHidesAnEvictedRow"},
	{"row table: a snapshot's filter lacks the keys of its changes", "storage/store/loader.go",
		"; !write.IsDeleted {", "; write.IsDeleted {",
		"storage/store.TestAbsentRowsNeedNoDiskFromTheInstallationOn"},
	{"row table: a row that was written during its read is cached", "storage/store/resident.go",
		"return isStale", "return isStale && false",
		"storage/store.TestGetManyCachesRowsButNeverStaleOnes"},
	{"row table: a new long row counts as an overwrite", "storage/statemachine/batch.go",
		"version{largeValue: c.largeValue}.hasStoredLargeValue()", "c.exists",
		"storage/statemachine.TestOnlyRowsThatExtendStoredOnesAreOverwrites"},
	{"row table: a digest ignores it", "storage/statemachine/snapshot.go",
		"!s.rows.IsServedAsStored(key, value)", "false",
		"storage/statemachine.TestDigestCoversTheRowTable"},
	{"row table: an earlier comparison hides an unstored row", "storage/rowtable/comparison.go",
		"{ p.matched = nil }", "{}",
		"storage/store.TestSnapshotFindsRowThatIsOnlyInTheRowTable"},
	{"row table: a comparison misses a lost row", "storage/rowtable/comparison.go",
		"return !exists || !t.isKnownAbsentLocked(key)", "return true",
		"storage/store.TestSnapshotFindsRowsThatDifferInTheRowTable"},
}
