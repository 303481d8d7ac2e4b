package main

const (
	alternatingHistoryTest = "storage/statemachine.TestHistoriesOfAlternatingReplicasGiveTheRowsAtEachPosition"
	restorePositionsTest   = "backup/changelog.TestPositionsSplitNoTransactionAndNeedCoverage"
	changeStreamTest       = "backup/dataserver.TestChangesEndAtAFencedSlotOrARestore"
)

// followMutations breaks rules X20 to X22 and X26 in docs/transaction-safety.md.
var followMutations = []mutation{
	{"rule X22: each partition keeps its own clock", "convertBatch",
		"batch.ShiftTimes(-lead)", "",
		"testing/nodesim.TestFollowerOfDatedChangesCoversWriteWhileClocksOfAnotherPartitionAreAhead"},
	{"rule X20: a log accepts a gap", "addBatch",
		"batch.After != line.position", "batch.After.IsBefore(line.position)",
		"backup/changelog.TestWriterRefusesGapsAndRepetitions"},
	{"rule X20: a range passes a suspended proposal", "recordHistory",
		"position, m.feed.CompletePosition,", "position, position,",
		alternatingHistoryTest},
	{"rule X20: a suspended proposal's changes have the position of a checkpoint", "recordHistory",
		"recorded.Position = latePosition", "_ = latePosition",
		alternatingHistoryTest},
	{"rule X20: a range includes dropped changes", "selectBlocks",
		"after.IsBefore(h.start)", "false",
		"storage/statemachine.TestHistoryIsBoundedAndNeedsALease"},
	{"rule X20: a range includes an installed snapshot", "Install",
		"m.history.Clear()", "",
		"storage/statemachine.TestHistoryEndsAtAnInstalledSnapshot"},
	{"rule X21: changes continue after a slot is fenced", "checkFollowedSlots",
		"current.Version > run.Version", "false",
		changeStreamTest},
	{"rule X22: a restore splits a transaction", "findDatedPositions",
		"return positions, l.excludeSplitTransactions(positions)", "return positions, nil",
		restorePositionsTest},
	{"rule X21: a later version of a slot is applied first", "listBuckets",
		"cmp.Compare(versions[a], versions[b])", "cmp.Compare(versions[b], versions[a])",
		"testing/nodesim.TestFollowingBackupOutlastsResizes"},
	{"rule X26: a barrier follows an early reply", "CheckBarrier",
		"passed[id].IsBefore(revealed)", "revealed.Epoch == 0",
		"backup/cut.TestBarrierIsBelowEveryFrontierAndAboveEveryRevealedWrite"},
	{"rule X26: a barrier does not wait for the frontier", "finishFrontierWaits",
		"frontier.Timestamp < wait.position.Timestamp ||", "",
		"testing/nodesim.TestRestoreToATimeIsAPrefixOfTheWrites"},
	{"rule X26: a running node need not confirm a barrier", "listBarrierRelays",
		"relays[target] = append(relays[target], relay)", "",
		"backup/dataserver.TestUnreachableNodeWithAConnectedPeerHasBarrierRelays"},
}
