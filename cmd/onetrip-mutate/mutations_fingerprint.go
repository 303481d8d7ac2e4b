package main

// fingerprintMutations breaks each rule that keeps the row table from hiding a row or returning a stale one.
var fingerprintMutations = []mutation{
	{"row table: an absent key removes another's fingerprint", "removeFingerprint",
		"write.ReplacedSize > 0", "true",
		"storage/rowtable.TestCollidingKeyNeverHidesAnEvictedRow"},
	{"row table: a key that is not loaded removes another's fingerprint", "removeFingerprint",
		"if !t.hasAllKeys.Load() {", "if false {",
		"storage/rowtable.TestCollidingKeyNeverHidesAnEvictedRow"},
	{"row table: a snapshot's filter lacks the keys of its changes", "AddChanges",
		"; !write.IsDeleted {", "; write.IsDeleted {",
		"storage/store.TestAbsentRowsNeedNoDiskFromTheInstallationOn"},
	{"row table: a row that was written during its read is cached", "applyFillLocked",
		"return isStale", "return isStale && false",
		"storage/store.TestGetManyCachesRowsButNeverStaleOnes"},
	{"row table: a new long row counts as an overwrite", "collectWrites",
		"version{largeValue: c.largeValue}.hasStoredLargeValue()", "c.exists",
		"storage/statemachine.TestOnlyRowsThatExtendStoredOnesAreOverwrites"},
	{"row table: a digest ignores it", "ComputeRangeDigest",
		"!s.rows.IsServedAsStored(key, value)", "false",
		"storage/statemachine.TestDigestCoversTheRowTable"},
	{"row table: an earlier comparison hides an unstored row", "ResetMatches",
		"{ p.matched = nil }", "{}",
		"storage/store.TestSnapshotFindsRowThatIsOnlyInTheRowTable"},
	{"row table: a comparison misses a lost row", "MatchesRow",
		"return !exists || !t.isKnownAbsentLocked(key)", "return true",
		"storage/store.TestSnapshotFindsRowsThatDifferInTheRowTable"},
}
