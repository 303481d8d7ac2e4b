package main

// readMutations breaks each rule of paused steps, of barrier replies, of shared read replies and of stale reads in the background.
var readMutations = []mutation{
	{"pause: the stable position passes the frontier", "replica/execute.go",
		" && e.number <= r.positions.frontier.Epoch", "",
		"replica.TestEpochLearnedDuringAPauseDoesNotBecomeStable"},
	{"read: the reply of a superseded boot counts", "replica/read.go",
		"b.senders[site] == member", "b.senders[site].Incarnation == member.Incarnation",
		"replica.TestRule6ReadAfterDiskCopyIsNotStale"},
	{"read: a replica whose latest epoch is frozen replies", "replica/read.go",
		"latest == nil || latest.isFrozen()", "latest == nil",
		"replica.TestRule6ReadAfterDiskCopyIsNotStale"},
	{"read: a boot that no epoch names settles a fence", "replica/ownership.go",
		" && slices.Contains(r.epochs.getLatest().configuration.Members, h.member)", "",
		"replica.TestRule11DiskCopyDoesNotSettleFence"},
	{"read: a shared reply outlives a write", "replica/readtask.go",
		"x.evaluatedPayload, x.evaluatedReply = nil, nil", "",
		"replica.TestEqualReadsShareAnEvaluationOnlyUntilTheNextWrite"},
	{"read: a later operation overtakes a queued stale read", "partition/operation.go",
		"if p.wouldOvertakeStaleRead(submitted) {", "if false {",
		"partition.TestQueuedStaleReadStartsBeforeLaterOperationOfItsSession"},
	{"read: a batch is applied during a stale read", "machine/reader.go",
		"_ = m.readers.Wait()", "",
		"machine.TestBackgroundReadSeesExactlyTheWritesBeforeIt"},
	{"read: a stale read lacks the writes after the checkpoint", "machine/reader.go",
		"changes = append(changes, *j.log.getChange(entry.number))", "",
		"machine.TestBackgroundReadSeesExactlyTheWritesBeforeIt"},
}
