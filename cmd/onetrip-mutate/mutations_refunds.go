package main

// refundMutations breaks each rule that keeps a refund from waiting behind a backlog of expired keys.
var refundMutations = []mutation{
	{"refunds: the search does not retry a failed proposal", "machine/sweep_refunds.go",
		"r.setPending(search, string(key), true)", "r.setPending(search, string(key), false)",
		"machine.TestRefundBehindTheSearchCursorPassesTheBacklog"},
	{"refunds: the search misses a row stored behind its cursor", "machine/sweep.go",
		"iterateStoredRows(writes, from, search.end)", "iterateStoredRows(writes, from, from)",
		"machine.TestRefundBehindTheSearchCursorPassesTheBacklog"},
}
