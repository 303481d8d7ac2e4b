package main

// syncMutations breaks each rule of a flush without a record.
var syncMutations = []mutation{
	{"sync: an unsynced close counts before the origin's earlier proposals are held", "consensus/replica/sync.go",
		"s.getCount() >= issued.proposals[s.id]", "true",
		"consensus/replica.TestUnsyncedCloseDoesNotExcludeLostProposal"},
	{"sync: an origin forgets its unsynced close", "consensus/replica/sync.go",
		"s.horizon = max(s.horizon, closed)", "_ = s",
		"consensus/replica.TestOriginIssuesAboveItsUnsyncedClose"},
	{"sync: a Paxos message leaves without a record", "consensus/replica/sync.go",
		"len(r.peers[site].outbox) > 0", "site < 0",
		"consensus/replica.TestMetadataAndPaxosMessagesNeedRecord"},
	{"sync: changed metadata is reported without a record", "consensus/replica/sync.go",
		" && !r.flush.isMetadataChanged", "",
		"consensus/replica.TestMetadataAndPaxosMessagesNeedRecord"},
}
