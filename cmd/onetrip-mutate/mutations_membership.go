package main

// membershipMutations breaks the rules of foundings and of changes of the membership.
var membershipMutations = []mutation{
	{"membership: any removal of an acceptor trusts a bare majority", "node/reconfiguration.go",
		"return r.failures[name] != nil && (kept == nil", "return (kept == nil",
		"node.TestOnlyTheRepairOfAnUnreachableAcceptorTrustsABareMajority"},
	{"membership: empty replicas are founded without their founders", "replica/founders.go",
		"if founderCount < r.getMajority() {", "if founderCount < 0 {",
		"nodesim.TestInitRefusesLostPartition"},
}
