package main

const movingSlotCutTest = "backup/cut.TestCutSelectsTheCurrentCopyOfAMovingSlot"

// cutMutations breaks rules X18 and X19 in docs/transaction-safety.md.
var cutMutations = []mutation{
	{"rule X18: each part of a backup has its own snapshot", "readPart",
		"if d.cut != nil {", "if false {",
		"backup.TestBackupHasWholeTransfersAcrossPartitions"},
	{"rule X18: a read of a cut gets a current snapshot", "useRequestedSnapshot",
		"case read.Snapshot != nil:", "case false:",
		"testing/nodesim.TestBackupCutHasWholeTransfersWhileEpochsChange"},
	{"rule X18: a cut may lack a partner's piece", "CheckSnapshots",
		"actual.IsBefore(required) &&", "false &&",
		"testing/nodesim.TestBackupCutIsRepeatedIfAClockStepSplitsATransaction"},
	{"rule X18: a collected input requires nothing", "FindRequiredPositions",
		"range bounds {", "range bounds[:0] {",
		"execution/transaction.TestRuleX18RequiredPositionsCoverInputsAndBounds"},
	{"rule X18: a cut has suspended proposals", "usePin",
		"if transaction.HasSuspendedProposals(pin.ScanExchangeRows) {", "if false {",
		"testing/nodesim.TestBackupCutIsRefusedIfASnapshotLacksSuspendedResults"},
	{"rule X18: a replica serves a cut from another position", "UsePin",
		" || pin.GetCheckpoint().Position != position", "",
		"testing/nodesim.TestBackupCutLastsUntilItsLeaseOrItsLastReplicaEnds"},
	{"rule X19: a slot may have no copy", "CheckSnapshots",
		"missingCount > 0", "false",
		movingSlotCutTest},
	{"rule X19: an earlier owner may still serve a slot", "isCompatible",
		"return ownerVersion > slot.Version", "return true",
		movingSlotCutTest},
	{"rule X19: the next owner may be outside the cut", "isCompatible",
		"&& hasSnapshot &&", "&& (hasSnapshot || true) &&",
		movingSlotCutTest},
	{"rule X19: a later owner may have served a slot", "isCompatible",
		"slot.Version == selected.Version+1 && hasSnapshot && ownerVersion < slot.Version", "hasSnapshot",
		movingSlotCutTest},
}
