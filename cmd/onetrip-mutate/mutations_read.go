package main

// readMutations breaks each rule of shared read replies and of stale reads on a checkpoint.
var readMutations = []mutation{
	{"read: a shared reply outlives a write", "replica/read.go",
		"r.evaluatedPayload, r.evaluatedReply = nil, nil", "",
		"replica.TestEqualReadsShareAnEvaluationOnlyUntilTheNextWrite"},
	{"read: a batch is applied during a stale read", "machine/reader.go",
		"_ = m.readers.Wait()", "",
		"machine.TestCheckpointReadSeesExactlyItsCheckpoint"},
	{"read: a stale read takes an old checkpoint", "replica/ownership.go",
		"r.checkpointCurrentAt", "r.currentAt",
		"replica.TestCheckpointIsReadOnlyIfRecentAndPastTheImport"},
	{"read: a stale read takes a checkpoint from before the import", "replica/ownership.go",
		"r.getSlotTableAt(r.checkpointed.Epoch)", "r.getSlotTableAt(r.stable.Epoch)",
		"replica.TestCheckpointIsReadOnlyIfRecentAndPastTheImport"},
}
