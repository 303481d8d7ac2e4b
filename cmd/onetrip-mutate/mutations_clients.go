package main

// clientMutations breaks the rules by which stock clients get true answers, and the bounds on what they hold.
var clientMutations = []mutation{
	{"clients: a write runs behind a guard without MULTI", "server/submit.go",
		"checkCommands(spec)", "checkCommands()",
		"server.TestConnectionRecoversFromAnUnqueuedGuard"},
	{"clients: a transaction runs behind a guard without MULTI", "server/transaction.go",
		"checkCommands(c.transaction.commands.ListSpecs()...)", "checkCommands()",
		"server.TestConnectionRecoversFromAnUnqueuedGuard"},
	{"clients: a shard address answers DBSIZE and SCAN", "server/connection.go",
		"&& c.isShard:", "&& false:",
		"server.TestOnlyClientAddressAnswersKeyspaceReads"},
	{"clients: a client address shows several masters", "server/shards.go",
		"c.isShard && ", "",
		"server.TestClientAddressShowsOneMaster"},
	{"clients: requests ignore the memory limit", "server/input.go",
		"canHold(bufferSize+c.transaction.heldBytes, 1)", "canHold(c.transaction.heldBytes, 1)",
		"server.TestFullNodeRefusesOnlyLargeRequests"},
}
