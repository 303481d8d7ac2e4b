package main

// executionMutations breaks the rules that keep execution bounded and its rows equal at all replicas.
var executionMutations = []mutation{
	{"index: a large change that replaced a deletion is an insertion", "storage/statemachine/batch.go",
		" && !c.isLarge(),", ",",
		"storage/statemachine.TestDeletedIndexRowStaysDeletedAfterAFlush"},
	{"index: a row that has become valid is removed as stale", "command/stale_index.go",
		" && !isIndexedAt(&e.Record, indexTime) && indexTime != e.storedDeadline", "",
		"storage/statemachine.TestSweepRemovesOnlyStaleIndexRowsAndOnlyAfterTheFinalization"},
	{"eval: a script catches the limit of a command", "command/eval_host.go",
		"case limitError != nil && x.GetClusterVersion() >= 2:", "case limitError != nil && false:",
		"command.TestEveryLimitUndoesAScript"},
	{"eval: a replay under cluster version 1 undoes a script at the limit of a command", "command/eval_host.go",
		"case limitError != nil && x.GetClusterVersion() >= 2:", "case limitError != nil:",
		"command.TestEveryLimitUndoesAScript"},
	{"eval: the matching of keys is unlimited", "command/eval_permissions.go",
		"m.remainingSteps = maxScriptMatchSteps", "m.remainingSteps--",
		"command.TestMatchingOfAScriptsKeysIsCharged"},
	{"refund: BITOP ends the incarnation of its destination", "command/bitmap/operation.go",
		"len(result) == 0 || tx.GetClusterVersion() < 2", "true",
		"command.TestBitOperationKeepsTheRefundsThatNameItsDestination"},
	{"refund: the sweep misses an unbound refund behind its cursor", "storage/statemachine/sweep.go",
		"s.observeUnboundRefundsLocked(writes)", "",
		"storage/statemachine.TestSweepBindsRefundsAfterTheFinalization"},
	{"read: equal random reads share a reply", "consensus/replica/readtask.go",
		"!x.machine.IsRandomRead(payload)", "true",
		"consensus/replica.TestRandomReadsShareNoEvaluation"},
}
