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
	{"membership: an earlier node of a reused name is admitted", "transport/join_version.go",
		"request.membershipVersion != 0 &&", "false &&",
		"nodesim.TestReplacedNodeIsIgnoredAfterReuseOfItsName"},
	{"membership: a stop is approved under an unconfirmed membership", "node/stopcheck.go",
		"return check, n.checkViewIsCurrent(v, failures)", "return check, nil",
		"nodesim.TestStopCheckNeedsConfirmedMembership"},
	{"membership: a blocked replica counts as a voter", "node/stopcheck.go",
		"case n.isBehind(status):", "case false:",
		"nodesim.TestBlockedReplicaIsNoRedundancyAndCanBeReplaced"},
}
