package main

// membershipMutations breaks the quorum of the vote on the next membership.
var membershipMutations = []mutation{
	{"membership: any removal of an acceptor trusts a bare majority", "node/reconfiguration.go",
		"return r.failures[name] != nil && (kept == nil", "return (kept == nil",
		"node.TestOnlyTheRepairOfAnUnreachableAcceptorTrustsABareMajority"},
}
