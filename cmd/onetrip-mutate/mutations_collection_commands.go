package main

// collectionCommandMutations breaks the rules by which a pop loses no member.
var collectionCommandMutations = []mutation{
	{"pops: a disconnected client pops a member", "endIfAbandoned",
		"isDrained || hasClosed;", "isDrained || hasClosed && false;",
		"frontend/server.TestDisconnectedWaiterPopsNothing"},
	{"pops: a waiter ignores the alert close_notify", "endIfAbandoned",
		"c.readAhead.err != nil || fiber", "fiber",
		"frontend/server.TestWaiterThatSendsCloseNotifyPopsNothing"},
	{"pops: Sidekiq removes jobs that it cannot add again", "executeProgram",
		" && x.evaluateReinsertion()", "",
		"command.TestSidekiqLosesNoJobWhenItMovesOne"},
	{"pops: the simulated reinsertion gets the discount of the removal's pages", "simulateReinsertion",
		"pageOverlay{state, x.collections.pages}, pageBuffer{}, 0", "state, x.collections.pages, 0",
		"command.TestSidekiqLosesNoJobWhenItMovesOne"},
}
