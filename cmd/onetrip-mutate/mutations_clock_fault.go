package main

// clockFaultMutations breaks each rule that keeps a frozen, late or skewed clock from reordering writes or dropping tokens.
var clockFaultMutations = []mutation{
	{"rule 7: a write is passed on with an offset from after a freeze", "frontend/router/outbox.go",
		"r.getNextHopDeadline() - correction", "r.getNextHopDeadline() - 0*correction",
		"frontend/router.TestWriteIsNotPassedOnAfterFreezeBeyondItsUnknownReply"},
	{"rule 7: a queued write is passed on with an offset from after a freeze", "frontend/router/outbox.go",
		"max(built.clockOffset, message.batch.minClockOffset)", "max(built.clockOffset)",
		"frontend/router.TestQueuedWriteKeepsItsDeadlineAcrossFreeze"},
	{"rule 7: a write is passed on over a link that is newer than its deadline", "frontend/router/pass_on.go",
		"return 0, false", "return l.clockOffset, true",
		"frontend/router.TestWriteIsNotPassedOnAfterFreezeBeyondItsUnknownReply"},
	{"rule S11: a moved token is compact behind a bound in the future", "command/run_rows.go",
		" && x.computeBoundLead(x.now.earliest) == 0", "",
		"storage/statemachine.TestLongTokenMovedBehindBoundSurvivesRebootWithClocksAhead"},
	{"rule S11: a shared row ignores a bound in the future", "command/token_scope.go",
		"+x.computeBoundLead(token.CreatedAt)", "",
		"storage/statemachine.TestLongTokenInSharedRowBehindBoundSurvivesRebootWithClocksAhead"},
	{"liveness: a write awaits a suspended timestamp of earlier clocks", "consensus/replica/deadline_switch.go",
		"2*r.limits.GetMaxRequestTimeout()", "24*time.Hour",
		"testing/nodesim.TestSuspendedPieceBlocksNoOtherKeyAfterARebootWithLateClocksAndLocalReads"},
	{"rule 22: the wait for a suspended timestamp ends before its deadline", "consensus/replica/deadline_switch.go",
		"+2*r.limits.GetMaxRequestTimeout()", "",
		"consensus/replica.TestRule22WriteWaitsForLaterPieceOfEarlierEpoch"},
	{"liveness: an offer awaits a suspended timestamp of earlier clocks", "consensus/replica/partner_clock.go",
		"return suspended", "return 0",
		"testing/nodesim.TestSuspendedPieceBlocksNoOtherTransactionAfterARebootWithLateClocks"},
}
