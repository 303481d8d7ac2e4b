package command_test

import (
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestExportedProvisionalDeadlineIsLateByAtMostTheClockError(t *testing.T) {
	database := newDatabase(t)
	database.runScript("above 2h \n SET hold ann EX 30")
	rows := database.collectRows()
	exported, err := rows[slices.IndexFunc(rows, rowformat.Row.IsKey)].DecodeKey()
	testutil.RequireNoError(t, err)
	excess := time.Duration(exported.DeadlineMilliseconds)*time.Millisecond - time.Duration(startTime.Add(30*time.Second))
	if excess < 0 || excess > 2*time.Hour {
		t.Fatalf("the exported deadline is %v late; expected 0 to 2h", excess)
	}
}

func TestRestoredProvisionalDeadlineIsLateByTheTimeUntilTheRestore(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("above 2h \n MULTI SET {s}stock 6; SET {s}hold ann EX 30; ONEXPIRE {s}hold {s}stock 4")
	target.runScript("advance 20s")
	target.writeRows(source.collectRows(), command.RowOptions{Mode: command.RowModeInsert}, ":0")
	target.settleUnknownStarts()
	target.runScript("advance 30s \n sweep \n GET {s}stock => 6 \n advance 1ms \n sweep \n GET {s}stock => 10")
}

// restoreAtOnce returns a database that has restored a backup of source at the time of that backup.
func restoreAtOnce(t *testing.T, source *database) *database {
	rows, target := source.collectRows(), newDatabase(t)
	for index, row := range rows {
		rows[index] = row.AdvanceProvisionalStarts(func(start order.Uptime) time.Duration { return source.now.Sub(startTime) - start.Elapsed })
	}
	target.now = source.now
	target.writeRows(rows, command.RowOptions{Mode: command.RowModeInsert}, ":0")
	return target
}

// settleUnknownStarts bounds each start by the present, as the clock monitor does for an unknown process.
func (d *database) settleUnknownStarts() {
	for _, operation := range command.CollectProvisional(d.state, func(order.Uptime) order.Timestamp { return d.now }, 1000) {
		d.proposeOperation(operation)
	}
}

func TestRestoredProvisionalDeadlineKeepsItsAgeAtTheBackup(t *testing.T) {
	for _, width := range []string{"above 2h", "above 1h \n below 1h"} {
		source := newDatabase(t)
		source.runScript(width + `
			MULTI SET {s}hold ann EX 30; ONEXPIRE {s}hold {s}stock 4; SET {s}overdue bob EX 5; SET {s}extended eve EX 1
			EXPIRE {s}extended 25 GT
			advance 20s
			SET {s}stock 6 EX 15`)
		target := restoreAtOnce(t, source)
		target.settleUnknownStarts()
		target.runScript(`MULTI PTTL {s}hold; PTTL {s}overdue; PTTL {s}extended; PTTL {s}stock => *4 :10020 :-2 :5020 :15000
			advance 11s
			sweep
			GET {s}stock => 10
			advance 30s
			sweep
			GET {s}stock => nil`)
	}
}

func TestAdvancedStartsKeepTheirSettlements(t *testing.T) {
	source := newDatabase(t)
	source.runScript("above 2h \n MSETEX 2 {s}a 1 {s}b 1 EX 30 \n advance 1001us \n SET {s}c 1 EX 30 \n advance 20s")
	if operations := restoreAtOnce(t, source).collectProvisional(); len(operations) != 2 {
		t.Errorf("the keys of two writes have %d settlements; expected 2", len(operations))
	}
}

// The node that streams the backup has probed only the process that set the hold, so the counter ends after it.
func TestBackupWithAnUnknownAgeGivesTheCountsOfItsSource(t *testing.T) {
	const age = 15 * time.Second
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("above 2h \n SET {s}stock 6 EX 24")
	source.nodeIndex++
	source.runScript("MULTI SET {s}hold ann EX 30; ONEXPIRE {s}hold {s}stock 4; ONEXPIRE {s}hold {s}total 4")
	rows, knownAges := source.collectRows(), map[order.Uptime]time.Duration{source.getInterval().Uptime: age}
	for index, row := range rows {
		rows[index] = row.AdvanceProvisionalStarts(func(start order.Uptime) time.Duration { return knownAges[start] })
	}
	target.now = source.now.Add(age)
	target.writeRows(rows, command.RowOptions{Mode: command.RowModeInsert}, ":0")
	target.settleUnknownStarts()
	target.runScript("advance 8s \n sweep \n MGET {s}hold {s}stock => *2 ann 6")
	source.runScript("above 0s \n settle")
	for _, database := range []*database{source, target} {
		database.runScript("advance 1m \n sweep \n MGET {s}hold {s}stock {s}total => *3 nil nil 4")
	}
}
