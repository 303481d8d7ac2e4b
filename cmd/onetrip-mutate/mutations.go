package main

import "slices"

// mutations lists the mutations of every topic.
var mutations = slices.Concat(
	protocolMutations,
	batchMutations,
	largeValueMutations,
	collectionRowMutations,
	transferMutations,
	clientMutations,
	collectionCommandMutations,
	clockStepMutations,
	collectionMutations,
	coordinatorMutations,
	idleMutations,
	expiryMutations,
	fingerprintMutations,
	flushMutations,
	importMutations,
	journalMutations,
	membershipMutations,
	payloadMutations,
	progressMutations,
	pubSubMutations,
	readMutations,
	localReadMutations,
	refundMutations,
	evalMutations,
	rerouteMutations,
	restoreMutations,
	rollbackMutations,
	retentionMutations,
	scriptMutations,
	storageMutations,
	syncMutations,
	tokenMutations,
)
