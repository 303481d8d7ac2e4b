package main

// rerouteMutations breaks the rules by which a replica that cannot serve loses its requests and roles.
var rerouteMutations = []mutation{
	{"reroute: a returned write runs after a later one of its key", "requeueRequests",
		"case r.state == stateReturned && isOvertaken:", "case false:",
		"frontend/router.TestReturnedWriteIsRefusedOnceALaterWriteOfItsKeyHasRun"},
	{"reroute: a returned write leaves before its flow has drained", "advanceFlow",
		"f.returnedCount > 0 && f.outstandingCount == 0", "f.returnedCount > 0",
		"frontend/router.TestReturnedWritesRunOnceAndInOrderDuringRandomFaults"},
	{"reroute: a transaction restarts while a piece is outstanding", "restartTransaction",
		"!t.mayRestart() || t.hasDispatchedPiece()", "!t.mayRestart()",
		"frontend/router.TestRestartedTransactionsRunOnceAndInOrder"},
	{"reroute: a transaction restarts behind a later write", "recordSuccessors",
		"t.successors = append(t.successors, successor)", "_ = successor",
		"frontend/router.TestRestartedTransactionsRunOnceAndInOrder"},
	{"reroute: a transaction restarts behind a later one that may take effect", "restartTransaction",
		"return !c.restartTransaction(successor)", "return false",
		"frontend/router.TestRestartedTransactionsRunOnceAndInOrder"},
	{"reroute: a site whose messages queue stays live", "updateConnectivity",
		"r.findDelayedSites(connected)", "0",
		"testing/sim.TestSiteWithQueuedMessagesIsExcludedAndReturns"},
	{"reroute: a replica that is far behind is made a voter", "planMembership",
		" && !r.isFarBehind(&r.peers[site].header)", "",
		"testing/sim.TestReplicaThatIsFarBehindIsNotMadeAVoter"},
}
