package main

const movingSlotCutTest = "backup/cut.TestCutSelectsTheCurrentCopyOfAMovingSlot"

// cutMutations breaks rules X18 and X19 in docs/transaction-safety.md.
var cutMutations = []mutation{
	{"rule X18: each part of a backup has its own snapshot", "backup/download.go",
		"if d.cut != nil {", "if false {",
		"backup.TestBackupHasWholeTransfersAcrossPartitions"},
	{"rule X18: a read of a cut gets a current snapshot", "backup/dataserver/read.go",
		"case read.Snapshot != nil:", "case false:",
		"testing/nodesim.TestBackupCutHasWholeTransfersWhileEpochsChange"},
	{"rule X18: a cut may lack a partner's piece", "backup/cut/cut.go",
		"actual.IsBefore(required) &&", "false &&",
		"testing/nodesim.TestBackupCutIsRepeatedIfAClockStepSplitsATransaction"},
	{"rule X18: a collected input requires nothing", "consensus/replica/cut.go",
		"range bounds {", "range bounds[:0] {",
		"consensus/replica.TestRuleX18RequiredPositionsCoverInputsAndBounds"},
	{"rule X18: a cut has suspended proposals", "backup/dataserver/cut.go",
		"if replica.HasSuspendedProposals(pin.ScanExchangeRows) {", "if false {",
		"testing/nodesim.TestBackupCutIsRefusedIfASnapshotLacksSuspendedResults"},
	{"rule X18: a replica serves a cut from another position", "partition/pin.go",
		" || pin.GetCheckpoint().Position != position", "",
		"testing/nodesim.TestBackupCutLastsUntilItsLeaseOrItsLastReplicaEnds"},
	{"rule X19: a slot may have no copy", "backup/cut/cut.go",
		"missingCount > 0", "false",
		movingSlotCutTest},
	{"rule X19: an earlier owner may still serve a slot", "backup/cut/cut.go",
		"return ownerVersion > slot.Version", "return true",
		movingSlotCutTest},
	{"rule X19: the next owner may be outside the cut", "backup/cut/cut.go",
		"&& hasSnapshot &&", "&& (hasSnapshot || true) &&",
		movingSlotCutTest},
	{"rule X19: a later owner may have served a slot", "backup/cut/cut.go",
		"slot.Version == selected.Version+1 && hasSnapshot && ownerVersion < slot.Version", "hasSnapshot",
		movingSlotCutTest},
}
