package command_test

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestCancelledRefundKeepsItsKeyOnlyUnderClusterVersion1(t *testing.T) {
	source := newDatabase(t)
	source.runScript("SET {s}seat free")
	rows := slices.DeleteFunc(source.collectRows(), func(row rowformat.Row) bool { return !row.IsKey() })
	for _, test := range []struct {
		payloadVersion    uint8
		script, keptCount string
	}{{8, "DEL {s}stock", ":1"}, {9, "DEL {s}stock", ":0"}, {9, "INCR {s}stock", ":1"}} {
		target := newDatabase(t)
		target.version = test.payloadVersion
		target.runScript("MULTI SET {s}stock 0; SET {s}seat held EX 30; ONEXPIRE {s}seat {s}stock 1 \n" + test.script)
		target.writeRows(rows, command.RowOptions{Mode: command.RowModeKeepRefunds}, test.keptCount)
	}
}
