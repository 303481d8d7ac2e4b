package main

// clientMutations breaks the rules by which stock clients get true answers, and the bounds on what they hold.
var clientMutations = []mutation{
	{"clients: a write runs behind a guard without MULTI", "server/submit.go",
		"checkCommands(spec)", "checkCommands()",
		"server.TestConnectionRecoversFromAnUnqueuedGuard"},
	{"clients: a transaction runs behind a guard without MULTI", "server/transaction.go",
		"checkCommands(c.transaction.commands.ListSpecs()...)", "checkCommands()",
		"server.TestConnectionRecoversFromAnUnqueuedGuard"},
	{"clients: a shard address counts every slot", "server/connection.go",
		"&& c.isShard:", "&& false:",
		"server.TestShardAddressCountsFixedSlots"},
	{"clients: a topology omits a counting node", "server/layout.go",
		"hasSlots || slices.Contains(l.CountingNodes, id)", "hasSlots",
		"server.TestEverySlotIsShownOnOneServingNode"},
	{"clients: a former master omits a tagged SCAN", "server/layout.go",
		"run.Version != 1 || ", "",
		"server.TestTaggedScanIsAnsweredByEveryPossibleMaster"},
	{"clients: a sum spans a change of ranges", "server/shards.go",
		"*previous != *view.countedSlots", "false",
		"server.TestShardReadThatSpansNodeRemovalFails"},
	{"clients: requests ignore the memory limit", "server/input.go",
		"canHold(bufferSize+c.transaction.heldBytes, 1)", "canHold(c.transaction.heldBytes, 1)",
		"server.TestFullNodeRefusesOnlyLargeRequests"},
}
