package command_test

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// A settlement loads its keys, and so would expire a restored hold before its counter has arrived.
func TestSettlementWaitsForTheRestoreOfItsSlot(t *testing.T) {
	for name, collectSettlements := range map[string]func(*database) []command.Operation{
		"closed interval": (*database).collectProvisional,
		"open interval":   func(d *database) []command.Operation { return d.collectElapsed(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			source, d := newDatabase(t), newDatabase(t)
			source.runScript("SET {e}stock 7\nbelow 30s\nMULTI SET {e}hold ann EX 1; ONEXPIRE {e}hold {e}stock 3")
			rows := map[string][]rowformat.Row{}
			for _, row := range source.listRows() {
				rows[string(row.GetKeyName())] = []rowformat.Row{row}
			}
			pause := []rowformat.Row{rowformat.NewSweepPauseRow(slotmap.GetSlot([]byte("e")), 3_000_000_000_000)}
			restored := command.RowOptions{Mode: command.RowModeInsert}
			d.runScript("advance 1m")
			d.writeRows(pause, restored, ":0")
			d.writeRows(rows["{e}hold"], restored, ":0")
			for _, settlement := range collectSettlements(d) {
				d.proposeOperation(settlement)
			}
			d.writeRows(rows["{e}stock"], restored, ":0")
			pause[0].Value = nil
			d.writeRows(pause, restored, ":0")
			if len(collectSettlements(d)) != 1 {
				t.Error("expected one settlement after the pause")
			}
			d.runScript("sweep\nGET {e}stock => 10")
		})
	}
}
