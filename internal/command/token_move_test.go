package command_test

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// The clocks are two hours ahead after a reboot, and no sweep has raised the bound.
func TestSlotMoveAfterRebootWithClocksAheadRepeatsNoToken(t *testing.T) {
	source, target := newDatabase(t), newDatabase(t)
	source.runScript("ONCE t INCR a => :1 \n advance 2h \n ONCE t INCR a => :1")
	target.runScript("advance 2h")
	target.writeRows(source.collectRows(), command.RowOptions{Mode: command.RowModeCopy}, ":0")
	knownissue.ExpectFailure(t, func() error {
		if reply := target.runLine("ONCE t INCR a"); reply != ":1" {
			return fmt.Errorf("the repeated write replied %q after the move; expected its first reply :1", reply)
		}
		return nil
	})
}
