package statemachine

import (
	"path"
	"reflect"
	"runtime"
	"testing"
)

// The build tag versiontable runs every test on the version table. Those that inspect the overlay then fail.
func TestMachineWithVersionTable(t *testing.T) {
	usesVersionTable = true
	t.Cleanup(func() { usesVersionTable = hasVersionTableTag })
	for _, test := range []func(*testing.T){
		TestMachineMatchesModel, TestFault01PowerLossAtEveryStepOfCheckpointAndInstall, TestFault04ReadOfCorruptedRowNeverReplies,
		TestPartitionReadsSeeExactlyTheLastCheckpoint, TestSweepDeletesExpiredKeysIncludingThoseBelowItsLastScan, TestDeletedIndexRowStaysDeletedAfterAFlush,
		TestTokenIndexStaysWithinCacheBytes, TestCrashWhileTokenFileIsDeleted, TestMovedLongTokenIsDroppedAfterItsRetention,
	} {
		t.Run(path.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name())[1:], test)
	}
}
