package main

// readMutations breaks each rule of paused steps, of shared read replies and of stale reads in the background.
var readMutations = []mutation{
	{"pause: the stable position passes the frontier", "replica/execute.go",
		" && e.number <= r.frontier.Epoch", "",
		"replica.TestEpochLearnedDuringAPauseDoesNotBecomeStable"},
	{"read: a shared reply outlives a write", "replica/read.go",
		"r.evaluatedPayload, r.evaluatedReply = nil, nil", "",
		"replica.TestEqualReadsShareAnEvaluationOnlyUntilTheNextWrite"},
	{"read: a later operation overtakes a queued stale read", "partition/operation.go",
		"if p.wouldOvertakeStaleRead(submitted) {", "if false {",
		"partition.TestQueuedStaleReadStartsBeforeLaterOperationOfItsSession"},
	{"read: a batch is applied during a stale read", "machine/reader.go",
		"_ = m.readers.Wait()", "",
		"machine.TestBackgroundReadSeesExactlyTheWritesBeforeIt"},
	{"read: a stale read lacks the writes after the checkpoint", "machine/reader.go",
		"changes = append(changes, *entry.change)", "",
		"machine.TestBackgroundReadSeesExactlyTheWritesBeforeIt"},
}
