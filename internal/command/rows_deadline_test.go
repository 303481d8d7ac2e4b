package command_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/knownissue"
	"github.com/vurelia/onetrip/internal/order"
	"github.com/vurelia/onetrip/internal/testutil"
)

func TestExportedProvisionalDeadlineIsOnTime(t *testing.T) {
	database := newDatabase(t)
	database.runScript("above 2h \n SET hold ann EX 30")
	rows := database.collectRows()
	exported, err := rows[slices.IndexFunc(rows, command.Row.IsKey)].DecodeKey()
	testutil.RequireNoError(t, err)
	excess := time.Duration(exported.DeadlineMilliseconds)*time.Millisecond - time.Duration(startTime.Add(30*time.Second))
	if excess < 0 {
		t.Fatalf("the exported deadline is %v early", -excess)
	}
	knownissue.ExpectFailure(t, func() error {
		if excess > time.Second {
			return fmt.Errorf("the exported deadline is %v late; expected at most 1s", excess)
		}
		return nil
	})
}

func TestRestoredProvisionalDeadlineIsOnTime(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("above 2h \n MULTI SET {s}stock 6; SET {s}hold ann EX 30; ONEXPIRE {s}hold {s}stock 4")
	target.runScript("advance 20s")
	target.writeRows(source.collectRows(), command.RowOptions{Mode: command.RowModeInsert}, ":0")
	// The clock monitor bounds an instant of an unknown process by the present upper end.
	for _, operation := range command.CollectProvisional(target.state, func(order.Uptime) order.Timestamp { return target.now }, 1000) {
		target.proposeOperation(operation)
	}
	target.runScript("advance 9s \n sweep \n GET {s}stock => 6 \n advance 2s \n sweep")
	reply := target.runLine("GET {s}stock")
	target.runScript("advance 20s \n sweep \n GET {s}stock => 10")
	knownissue.ExpectFailure(t, func() error {
		if reply != "10" {
			return fmt.Errorf("the counter is %s at 1s after the hold's deadline; expected 10", reply)
		}
		return nil
	})
}
