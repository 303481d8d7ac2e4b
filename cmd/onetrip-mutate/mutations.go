package main

import "slices"

// mutations lists the mutations of every topic.
var mutations = slices.Concat(
	protocolMutations,
	bodyMutations,
	clientMutations,
	coordinatorMutations,
	expiryMutations,
	fingerprintMutations,
	importMutations,
	journalMutations,
	membershipMutations,
	readMutations,
	restoreMutations,
	rollbackMutations,
	storageMutations,
	tokenMutations,
)
