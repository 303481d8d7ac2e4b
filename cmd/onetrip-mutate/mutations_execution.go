package main

// executionMutations breaks the rules that keep execution bounded and its rows equal at all replicas.
var executionMutations = []mutation{
	{"index: a large change that replaced a deletion is an insertion", "storage/statemachine/batch.go",
		" && !c.isLarge(),", ",",
		"storage/statemachine.TestDeletedIndexRowStaysDeletedAfterAFlush"},
	{"index: a row that has become valid is removed as stale", "command/stale_index.go",
		" && !isIndexedAt(&e.Record, indexTime) && indexTime != e.storedDeadline", "",
		"storage/statemachine.TestSweepRemovesOnlyStaleIndexRowsAndOnlyAfterTheFinalization"},
}
