package main

// replayMutations breaks the rules by which 'import --follow' applies each write of its source once, and ends no key itself.
var replayMutations = []mutation{
	{"replay: a failed command leaves the others", "runInstructions",
		"x.program.isReplay(), -1", "false, -1",
		"command.TestReplayTakesEffectOnceAndWhole"},
	{"replay: a repetition takes effect", "changeOffset",
		"stored.offset == previous", "stored.offset >= previous",
		"command.TestReplayTakesEffectOnceAndWhole"},
	{"replay: a delayed start resets the offset", "changeOffset",
		"stored.generation < generation", "stored.generation <= generation",
		"command.TestReplayTakesEffectOnceAndWhole"},
	{"replay: a past deadline removes the key", "IsPastDeadline",
		" && !e.executor.program.isReplay()", "",
		"command.TestSuspendedKeyOutlastsItsDeadline"},
	{"replay: a client's command expires a suspended key", "isExpirySuspended",
		"return isSuspended", "return isSuspended && false",
		"command.TestSuspendedKeyOutlastsItsDeadline"},
	{"replay: a suspension is not ordered against its slot", "appendSuspendedSlot",
		"append(keys, order.GetSlotKey(row.GetSlot()))", "keys",
		"command.TestSuspendedKeyOutlastsItsDeadline"},
	{"replay: lanes that share a key run concurrently", "buildChains",
		"isKnown && merged", "isKnown && false && merged",
		"backup/replay.TestTransactionsRunOnceAndInOrderOfEachKey"},
	{"replay: a resumed run repeats applied transactions", "buildChains",
		"t.End.Offset > r.offsets[getLane(t)]", "t.End.Offset >= r.offsets[getLane(t)]",
		"backup/replay.TestTransactionsRunOnceAndInOrderOfEachKey"},
}
