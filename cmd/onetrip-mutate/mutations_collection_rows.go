package main

// collectionRowMutations breaks each rule by which every page has exactly one owner.
var collectionRowMutations = []mutation{
	{"collection rows: a rollback keeps saved pages", "command/execute.go",
		"discardEntries() {\n\tx.collections.discardChanges()", "discardEntries() {",
		"command.TestCollectionKeys"},
	{"collection rows: RENAME frees the pages", "command/entry_move.go",
		"destination.tracked, tracked.entry = tracked, destination", "destination.tracked = tracked",
		"command.TestCollectionKeys"},
	{"collection rows: a changed page leaves the descriptor equal", "command/collection/btree/forest.go",
		"f.cache.lastNumber++", "",
		"command.TestConditionalDeletionNoticesAChangeInsideAPage"},
	{"collection rows: a missing page is a reply", "command/collection_open.go",
		"x.failure = err", "",
		"command.TestMissingPageStopsTheReplica"},
	{"collection rows: the sweep frees staged pages early", "command/collection_rows.go",
		"garbage.StagingDeadline >= x.now.earliest", "false",
		"command.TestStagedPagesAreAdoptedOrFreed"},
	{"collection rows: the deletion of a slot creates garbage rows", "command/run_rows.go",
		"x.collections.discardChanges()", "",
		"command.TestSlotMigrationCopiesAndDeletesAllRowsOfCollections"},
	{"collection rows: the prefetcher deletes staged pages", "command/collection_prefetch.go",
		"discardingState{state}", "state",
		"command.TestLoadPagesDeletesNoStagedPage"},
	{"collection rows: the sweep ignores the time of its steps", "partition/sweep_pages.go",
		"pageSweepPeriodFactor = 8", "pageSweepPeriodFactor = 0",
		"partition.TestPageSweepFollowsItsExecutionTime"},
}
