package main

// membershipMutations breaks the rules of foundings and of changes of the membership.
var membershipMutations = []mutation{
	{"membership: any removal of an acceptor trusts a bare majority", "node/reconfiguration.go",
		"return r.failures[name] != nil && (kept == nil", "return (kept == nil",
		"node.TestOnlyTheRepairOfAnUnreachableAcceptorTrustsABareMajority"},
	{"membership: empty replicas are founded without their founders", "replica/founders.go",
		"if founderCount < r.getMajority() {", "if founderCount < 0 {",
		"nodesim.TestInitRefusesLostPartition"},
	{"membership: a move drops the replica's log", "node/replicas.go",
		"if isMoving {", "if false {",
		"nodesim.TestStoppedLogSurvivesCrashes"},
	{"membership: a rolled-back acceptor keeps its lineage", "diskproof/vote.go",
		" || c.digest.Load() != digest {", " {",
		"nodesim.TestRolledBackAcceptorCompletesNoBareMajority"},
	{"membership: a fork is not detected", "membership/membership.go",
		"return m.ComputeDigest() != digest", "return false",
		"nodesim.TestForkAfterWrongTrustIsDetected"},
}
