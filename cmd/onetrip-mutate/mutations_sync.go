package main

// syncMutations breaks each rule of a flush without a record.
var syncMutations = []mutation{
	{"sync: an unsynced close counts before the origin's earlier proposals are held", "replica/sync.go",
		"s.getCount() >= issued.proposals[s.id]", "true",
		"replica.TestUnsyncedCloseDoesNotExcludeLostProposal"},
	{"sync: an origin forgets its unsynced close", "replica/sync.go",
		"s.horizon = max(s.horizon, closed)", "_ = s",
		"replica.TestOriginIssuesAboveItsUnsyncedClose"},
	{"sync: a Paxos message leaves without a record", "replica/sync.go",
		"len(r.peers[site].outbox) > 0", "site < 0",
		"replica.TestMetadataAndPaxosMessagesNeedRecord"},
	{"sync: changed metadata is reported without a record", "replica/sync.go",
		" && !r.flush.isMetadataChanged", "",
		"replica.TestMetadataAndPaxosMessagesNeedRecord"},
}
