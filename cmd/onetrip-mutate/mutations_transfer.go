package main

// transferMutations breaks each rule by which a receiver assembles a payload from chunks, and that of a node's start.
var transferMutations = []mutation{
	{"transfer: a reference resolves to an incomplete payload", "completePayloads",
		" || l.incoming[index].received != reference.end", "",
		"consensus/replica.TestPayloadIsWholeAfterLossOfAnyChunk"},
	{"transfer: a proposal is kept without its payload", "completePayloads",
		"message.proposalRuns, message.forwards = nil, nil", "",
		"consensus/replica.TestPayloadIsWholeAfterLossOfAnyChunk"},
	{"transfer: the chunks of an earlier boot are used", "completePayloads",
		"section == nil || isNewBoot", "section == nil",
		"consensus/replica.TestChunksOfAnEarlierBootAreDiscarded"},
	{"start: an adoption uses the stores while they open", "replaceView",
		"if s.Replicas.IsOpeningReplicas() {", "if false {",
		"node.TestAdoptionUsesNoStoreWhileReplicasOpen"},
}
