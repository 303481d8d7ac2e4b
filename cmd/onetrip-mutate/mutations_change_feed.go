package main

// changeFeedMutations breaks rules F1 to F4 in docs/change-feed.md, and the pause of writes.
var changeFeedMutations = []mutation{
	{"rule F1: a batch passes a suspended proposal", "readBlock",
		"selectLater(r.batch.Through, h.complete)", "selectLater(r.batch.Through, h.checkpoint)",
		"storage/changestore.TestBatchWaitsForASuspendedProposal"},
	{"rule F1: a batch spans a gap", "readLog",
		"index > first && log.segments[index].isRunStart", "index < first",
		"storage/changestore.TestReadEndsAtAGap"},
	{"rule F1: a batch skips a damaged block", "readSegment",
		"len(headers) < blockCount", "false",
		"storage/changestore.TestDamagedBlockIsNotSkipped"},
	{"rule F2: the store is durable before the changes", "OpenWithChanges",
		"options.beforeFlush = writer.Sync", "",
		"testing/nodesim.TestChangeFeedResumesAfterASnapshotAndAPowerLoss"},
	{"rule F3: an import precedes its fence", "TryImport",
		" || o.Fenced.FindRun(slot.First).Version == 0", "",
		"backup/changefeed.TestImportWaitsForTheFenceOfThePreviousOwner"},
	{"rule F4: the feed reads a long value through a piece", "describeContent",
		"x.events.rows.Get(e.row.Key)", "x.state.Get(e.row.Key)",
		"testing/nodesim.TestChangeFeedHasLongValueOfATransactionAcrossPartitions"},
	{"feed: a line is appended to an incomplete one", "PrintChanges",
		"cursor != nil && p.file != nil", "false",
		"testing/nodesim.TestChangeFeedRemovesAnIncompleteLastLineOfItsFile"},
	{"pause: a new partition accepts writes", "bootstrapEmptyPartition",
		", PausePhase: ownership.PausePhase", "",
		"testing/nodesim.TestPauseAppliesToAPartitionThatIsAddedLater"},
}
