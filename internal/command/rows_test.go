package command_test

import (
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// newPopulatedDatabase has every kind of row: records with deadlines, refunds and watch markers, tokens and a horizon.
func newPopulatedDatabase(t *testing.T) *database {
	d := newDatabase(t)
	d.runScript(`
		legacy ONCE old SET plain 1
		advance 2h
		sweep
		legacy ONCE logged SET {e}stock 10
		ONCE recent SET {e}hold 3 EX 60
		ONEXPIRE {e}hold {e}stock 3
		WATCH absent`)
	return d
}

func (d *database) collectRows() (rows []rowformat.Row) {
	rowformat.ScanRows(d.state, 0, slotmap.SlotCount-1, func(row rowformat.Row) bool {
		rows = append(rows, row.Clone())
		return true
	})
	return rows
}

func (d *database) writeRows(rows []rowformat.Row, options command.RowOptions, expected string) {
	d.t.Helper()
	if reply := formatReply(d.submitOperation(command.CompileRows(rows, options))); reply != expected {
		d.t.Fatalf("row write replied %q, expected %q", reply, expected)
	}
}

func TestCopiedRowsReproduceTheState(t *testing.T) {
	source, target := newPopulatedDatabase(t), newDatabase(t)
	target.now = source.now.Add(target.parseDuration("10m")) // The hold is past its deadline.
	rows := source.collectRows()
	for range 2 {
		target.writeRows(rows, command.RowOptions{}, ":0")
		requireEqualStates(t, target.state, source.state)
	}
	for index := range rows {
		rows[index].Value = nil
	}
	target.writeRows(rows, command.RowOptions{}, ":0")
	requireEqualStates(t, target.state, commandtest.NewState())
}

func TestRowWriteWithTokenRefundsOnce(t *testing.T) {
	source, target := newPopulatedDatabase(t), newDatabase(t)
	target.now = source.now.Add(target.parseDuration("10m"))
	target.runScript("SET plain newer")
	for range 2 {
		target.writeRows(source.collectRows(), command.RowOptions{Mode: command.RowModeInsert, Token: []byte("batch")}, ":1")
		target.runScript(`
			sweep
			MGET {e}stock {e}hold plain => *3 13 nil newer
			DBSIZE => :2
			ONCE recent SET {e}hold 3 EX 60 => +OK
			EXISTS {e}hold => :0`)
	}
}

func TestOverwrittenRowIsRefundedAndFailsWatch(t *testing.T) {
	source, target := newDatabase(t), newPopulatedDatabase(t)
	source.runScript("SET {e}hold other\nSET absent present")
	target.runScript("advance 2m")
	target.writeRows(source.collectRows(), command.RowOptions{Mode: command.RowModeOverwrite}, ":0")
	target.runScript("MGET {e}stock {e}hold => *2 13 other\nMULTI GET absent => *-1")
}

func TestInvalidRowsAreRefused(t *testing.T) {
	source := newDatabase(t)
	source.runScript("SET a 1")
	valid := source.collectRows()[0]
	for expected, row := range map[string]rowformat.Row{
		"names no record": {StorageKey: []byte("x12345678"), Value: valid.Value},
		"another key":     {StorageKey: append(valid.Clone().StorageKey, 'b'), Value: valid.Value},
		"format version":  {StorageKey: valid.StorageKey, Value: []byte{0x80}},
	} {
		if _, err := command.CompileRows([]rowformat.Row{row}, command.RowOptions{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("row %q: error %v, expected %q", row, err, expected)
		}
	}
}

func TestPausedSlotIsSweptOnlyAfterThePause(t *testing.T) {
	d := newDatabase(t)
	d.runScript("SET {e}hold 1 EX 1\nONEXPIRE {e}hold {e}stock 3\nSET other 1 EX 1\nadvance 2s")
	pause := []rowformat.Row{rowformat.NewSweepPauseRow(slotmap.GetSlot([]byte("e")), 3_000_000_000_000)}
	d.writeRows(pause, command.RowOptions{Mode: command.RowModeOverwrite}, ":0")
	d.runScript("sweep\nDBSIZE => :2\nGET {e}stock => 0")
	pause[0].Value = nil
	d.writeRows(pause, command.RowOptions{Mode: command.RowModeOverwrite}, ":0")
	d.runScript("sweep\nGET {e}stock => 3")
}

func TestJobRowIsTransientAndReserved(t *testing.T) {
	d := newDatabase(t)
	d.writeRows([]rowformat.Row{rowformat.NewJobRow("copy", []byte("state"), 1)}, command.RowOptions{Token: []byte("batch")}, ":0")
	for name, expected := range map[string]string{"copy": "state", "cop": "", "copy2": ""} {
		if state, err := rowformat.FindJobState(d.state, name); string(state) != expected || err != nil {
			t.Errorf("job %q has state %q, %v; expected %q", name, state, err, expected)
		}
	}
	for _, row := range d.collectRows() {
		if !row.IsTransient() {
			t.Errorf("row %q is not transient", row.StorageKey)
		}
	}
	d.runScript(`ONCE ` + "\x00" + `onetrip:pause SET a 1 => -ERR tokens that start with "\x00onetrip:" are reserved`)
}

func TestRestoredHorizonNeverMovesBack(t *testing.T) {
	source, target := newPopulatedDatabase(t), newPopulatedDatabase(t)
	target.runScript("ONCE later SET plain 2\nadvance 2h\nsweep")
	expected := target.state.Clone()
	target.writeRows(source.collectRows()[:1], command.RowOptions{Mode: command.RowModeInsert}, ":0")
	requireEqualStates(t, target.state, expected)
}
