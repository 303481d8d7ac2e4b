package machine

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/slotmap"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestTrackedSnapshotListsChangedRecords(t *testing.T) {
	source, slot := newChangingSource(t, memoryLimits{}), command.GetSlot([]byte("show"))
	runAndTakeSnapshot := func(lines ...string) *Snapshot {
		for _, line := range lines {
			source.index++
			operation := compileLine(t, line)
			source.Execute(getPosition(source.index), operation.Keys, operation.Payload, false)
		}
		source.Checkpoint(getPosition(source.index), nil)
		snapshots := make(chan *Snapshot, 1)
		source.TakeTrackedSnapshot(slotmap.Table{{First: slot, Last: slot, Version: 2}}, func(snapshot *Snapshot) { snapshots <- snapshot })
		snapshot := testutil.ReceiveValue(t, snapshots)
		t.Cleanup(snapshot.Close)
		return snapshot
	}
	older := runAndTakeSnapshot("MSET {show}a 1 {show}b 1 {show}c 1")
	newer := runAndTakeSnapshot("INCR {show}a", "DEL {show}b", "SET {show}d 1", "SET {other}e 1")
	changedKeys, isComplete := older.ListChangedKeys()
	if len(changedKeys) != 3 || !isComplete {
		t.Fatalf("the changed keys are %q and isComplete is %t, expected three and true", changedKeys, isComplete)
	}
	for snapshot, expected := range map[*Snapshot]string{older: "ab", newer: "ad"} {
		var suffixes []byte
		command.ScanRows(command.SelectRecords(snapshot, changedKeys), slot, slot, func(row command.Row) bool {
			suffixes = append(suffixes, row.StorageKey[len(row.StorageKey)-1])
			return true
		})
		if slices.Sort(suffixes); string(suffixes) != expected {
			t.Errorf("the selected records end in %q, expected %q", suffixes, expected)
		}
	}
	older.changes.failQueue(errRowsReplaced)
	if _, isComplete := older.ListChangedKeys(); isComplete {
		t.Error("the list counts as complete after its tracking has ended")
	}
}
