package statemachine

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// newTrackedSource returns a function that runs lines, and then returns the successor of its last snapshot of slot.
func newTrackedSource(t *testing.T, slot uint16) func(lines ...string) *Snapshot {
	source := newChangingSource(t, memoryLimits{})
	var last *Snapshot
	return func(lines ...string) *Snapshot {
		for _, line := range lines {
			source.index++
			operation := compileLine(t, line)
			operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, order.NewInstant(getPosition(source.index).Timestamp), operation.Payload)
			source.Execute(getPosition(source.index), operation.Keys, operation.Payload, false)
		}
		source.Checkpoint(getPosition(source.index), nil)
		snapshots := make(chan *Snapshot, 1)
		source.OpenView(ViewOptions{TrackedSlots: slotmap.Table{{First: slot, Last: slot, Version: 2}}, Previous: last}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
		last = testutil.ReceiveValue(t, snapshots)
		t.Cleanup(last.Close)
		return last
	}
}

func listChangedTokens(snapshot *Snapshot) []rowformat.Row {
	return slices.DeleteFunc(snapshot.ListChangedRows(), func(row rowformat.Row) bool { return row.StorageKey[0] == rowformat.RowRecord })
}

func TestTrackedSnapshotListsChangedTokens(t *testing.T) {
	slot := slotmap.GetSlot([]byte("show"))
	runAndTakeSnapshot := newTrackedSource(t, slot)
	scanTokens := func(snapshot *Snapshot) map[string]string {
		tokens := map[string]string{}
		rowformat.ScanRows(snapshot, slot, slot, func(row rowformat.Row) bool {
			if row.StorageKey[0] == rowformat.RowCompactToken {
				tokens[string(row.StorageKey)] = string(row.Value)
			}
			return true
		})
		return tokens
	}
	older := runAndTakeSnapshot("ONCE a INCR show")
	newer := runAndTakeSnapshot("ONCE a INCR show", "ONCE b INCR show", "ONCE c INCR show", "ONCE d INCR other")
	runAndTakeSnapshot("ONCE e INCR show")
	copied, changed := scanTokens(older), listChangedTokens(older)
	for _, row := range changed {
		copied[string(row.StorageKey)] = string(row.Value)
	}
	if expected := scanTokens(newer); len(changed) != 2 || !maps.Equal(copied, expected) {
		t.Errorf("%d changed tokens give %q, expected 2 and %q", len(changed), copied, expected)
	}
}

func TestTrackedSnapshotOmitsSupersededToken(t *testing.T) {
	slot, source := slotmap.GetSlot([]byte("show")), newChangingSource(t, memoryLimits{})
	position := getPosition(source.index + 1)
	executeAt := func(wallTime time.Duration, operation command.Operation) {
		position.Epoch++ // A raised bound holds from the next epoch.
		payload, _ := command.AddTimeBounds(formats.MaxCluster, order.NewInstant(order.Timestamp(wallTime)), operation.Payload)
		source.Execute(position, operation.Keys, payload, false)
		source.Checkpoint(position, nil)
	}
	takeSnapshot := func(previous *Snapshot) *Snapshot {
		snapshots := make(chan *Snapshot, 1)
		source.OpenView(ViewOptions{TrackedSlots: slotmap.Table{{First: slot, Last: slot, Version: 2}}, Previous: previous}, func(snapshot *Snapshot, _ error) { snapshots <- snapshot })
		snapshot := testutil.ReceiveValue(t, snapshots)
		t.Cleanup(snapshot.Close)
		return snapshot
	}
	older := takeSnapshot(nil)
	executeAt(24*time.Hour, compileLine(t, "ONCE reused SET show 5"))
	expired := rowformat.TokenLifetime{CreatedAt: (24 * time.Hour).Milliseconds(), Deadline: (25 * time.Hour).Milliseconds()}
	raise, _ := command.CompileTokenBound(formats.MaxCluster, []rowformat.TokenSummary{expired.GetSummary()}, order.Timestamp(26*time.Hour))
	executeAt(26*time.Hour, raise)
	executeAt(2*time.Hour, compileLine(t, "ONCE reused INCR show"))
	takeSnapshot(older)
	if changed := listChangedTokens(older); len(changed) != 1 || rowformat.DecodeTokenLifetime(changed[0].Value).CreatedAt != (2*time.Hour).Milliseconds() {
		t.Errorf("the changed tokens are %q; expected only the record of the second write", changed)
	}
}

func TestTrackedSnapshotListsChangedRecords(t *testing.T) {
	slot := slotmap.GetSlot([]byte("show"))
	runAndTakeSnapshot := newTrackedSource(t, slot)
	long := strings.Repeat("v", 2*maxTrackedValueBytes)
	older := runAndTakeSnapshot("MSET {show}a 1 {show}b 1 {show}c 1 {show}long " + long)
	newer := runAndTakeSnapshot("INCR {show}a", "DEL {show}b", "SET {show}d 1", "SET {other}e 1", "APPEND {show}long v")
	changedKeys, isComplete := older.ListChangedKeys()
	if changedRows := older.ListChangedRows(); len(changedKeys) != 1 || len(changedRows) != 3 || !isComplete {
		t.Fatalf("the changed keys are %q, the rows are %q and isComplete is %t, expected one, three and true", changedKeys, changedRows, isComplete)
	}
	scanRows := func(scanner rowformat.RowScanner, rows map[string]string) map[string]string {
		rowformat.ScanRows(scanner, slot, slot, func(row rowformat.Row) bool {
			rows[string(row.StorageKey)] = string(row.Value)
			return true
		})
		return rows
	}
	for _, snapshot := range []*Snapshot{older, newer} {
		if selected := slices.Collect(maps.Keys(scanRows(rowformat.SelectRecords(snapshot, changedKeys), map[string]string{}))); !slices.Equal(selected, changedKeys) {
			t.Errorf("the selected records are %q, expected only %q", selected, changedKeys)
		}
	}
	copied := scanRows(rowformat.SelectRecords(newer, changedKeys), scanRows(older, map[string]string{}))
	for _, row := range older.ListChangedRows() {
		if copied[string(row.StorageKey)] = string(row.Value); row.Value == nil {
			delete(copied, string(row.StorageKey))
		}
	}
	if expected := scanRows(newer, map[string]string{}); !maps.Equal(copied, expected) {
		t.Errorf("the changes give the rows %q, expected %q", copied, expected)
	}
	older.changes.failQueue(errRowsReplaced)
	if _, isComplete := older.ListChangedKeys(); isComplete {
		t.Error("the list counts as complete after its tracking has ended")
	}
}

func TestRecordThatChangesItsLengthIsListedOnce(t *testing.T) {
	key := string(rowformat.AppendRecordKey(nil, []byte("show"), order.HashKey([]byte("show"))))
	for _, lengths := range [][]int{{1, 2 * maxTrackedValueBytes}, {2 * maxTrackedValueBytes, 1}} {
		snapshot := &Snapshot{changes: new(Machine).startTracking(allSlots)}
		for _, length := range lengths {
			snapshot.changes.addBatch(changeBatch{writes: []store.Write{{Key: key, Value: make([]byte, length)}}})
		}
		if changedKeys, _ := snapshot.ListChangedKeys(); len(changedKeys) != 1 || len(snapshot.ListChangedRows()) > 0 {
			t.Errorf("the lengths %v give the keys %q and the rows %q, expected only the key", lengths, changedKeys, snapshot.ListChangedRows())
		}
	}
}
