package main

// restoreMutations breaks the clauses of rule 18 in docs/safety.md.
var restoreMutations = []mutation{
	{"rule 18: clients are served during a restore", "consensus/replica/ownership.go",
		"&& r.isClientCommand(q.Payload)", "&& false",
		"partition.TestRestoringPartitionRefusesClients"},
	{"rule 18: clients are served before the restore's epoch is finished", "consensus/replica/restore.go",
		"status = ClaimPending;", "status = ClaimValid;",
		"consensus/replica.TestClientsWaitUntilEveryRestoringEpochIsFinished"},
	{"rule 18: stale reads see a partial restore", "partition/stale.go",
		"p.replica.CheckRestore() != replica.ClaimValid", "false",
		"partition.TestRestoringPartitionRefusesClients"},
}
