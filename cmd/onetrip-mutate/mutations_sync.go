package main

// syncMutations breaks each rule of a flush without a record.
var syncMutations = []mutation{
	{"sync: an unsynced close counts before the origin's earlier proposals are held", "applyOriginClose",
		"s.getCount() >= issued.proposals[s.id]", "true",
		"consensus/replica.TestUnsyncedCloseDoesNotExcludeLostProposal"},
	{"sync: an origin forgets its unsynced close", "closeInMemory",
		"s.horizon = max(s.horizon, closed)", "_ = s",
		"consensus/replica.TestOriginIssuesAboveItsUnsyncedClose"},
	{"sync: a Paxos message leaves without a record", "isSteady",
		"len(r.peers[site].outbox) > 0", "site < 0",
		"consensus/replica.TestMetadataAndPaxosMessagesNeedRecord"},
	{"sync: changed metadata is reported without a record", "isSteady",
		" && !r.flush.isMetadataChanged", "",
		"consensus/replica.TestMetadataAndPaxosMessagesNeedRecord"},
}
