package main

// transferMutations breaks each rule by which a receiver assembles a payload from chunks, and that of a node's start.
var transferMutations = []mutation{
	{"transfer: a reference resolves to an incomplete payload", "consensus/replica/transfer.go",
		" || l.incoming[index].received != reference.end", "",
		"consensus/replica.TestPayloadIsWholeAfterLossOfAnyChunk"},
	{"transfer: a proposal is kept without its payload", "consensus/replica/transfer.go",
		"message.proposalRuns, message.forwards = nil, nil", "",
		"consensus/replica.TestPayloadIsWholeAfterLossOfAnyChunk"},
	{"transfer: the chunks of an earlier boot are used", "consensus/replica/transfer.go",
		"section == nil || isNewBoot", "section == nil",
		"consensus/replica.TestChunksOfAnEarlierBootAreDiscarded"},
	{"start: an adoption uses the stores while they open", "cluster/agreement/service.go",
		"if s.Replicas.IsOpeningReplicas() {", "if false {",
		"node.TestAdoptionUsesNoStoreWhileReplicasOpen"},
}
