package main

// bodyMutations breaks each rule that keeps a value intact while its versions share memory.
var bodyMutations = []mutation{
	{"body: a value aliases a reused buffer", "command/body.go",
		"if !e.isBodyShared {", "if false {",
		"machine.TestBodyDoesNotAliasLookupBuffer"},
	{"body: a replaced value keeps the stored prefix", "command/entry.go",
		"e.body, e.value = nil, value", "e.value = value",
		"machine.TestBodiesBehaveAsWholeRows"},
	{"body: a change of the deadline copies the value", "command/body.go",
		"e.isBodyShared = body != nil", "e.isBodyShared = false",
		"machine.TestCommandsDoNotCopyLongValuesThatTheyDoNotReturn"},
	{"body: a full journal takes results out of order", "replica/execute.go",
		" && !r.deferByJournalSize(p)", "",
		"replica.TestExecutionWaitsForStoreAndBoundsJournal"},
	{"body: a grown journal causes no checkpoint", "replica/backlog.go",
		"r.writeCheckpoint()", "",
		"replica.TestExecutionWaitsForStoreAndBoundsJournal"},
	{"body: the rewrite limit changes a result in a released log", "command/body.go",
		" || !x.program.isStamped", "",
		"machine.TestRewriteLimitAppliesExceptInLogOfRelease"},
	{"body: older runs hide a streamed batch", "store/streamed.go",
		"s.stopOnError(g.ingestRuns())", "",
		"machine.TestStreamedBatchEqualsSeparateBatches"},
	{"body: a snapshot holds only the head of a record", "machine/journal.go",
		"new(*entry.change))", "new(*entry.change))\nb.changes[len(b.changes)-1].body = nil",
		"machine.TestBodiesBehaveAsWholeRows"},
}
