package command_test

import "testing"

// The clocks are two hours ahead after a reboot. The source has not raised its bound, and the target may have.
func TestSlotMoveAfterRebootWithClocksAheadRepeatsNoToken(t *testing.T) {
	for _, targetScript := range []string{"advance 2h", "ONCE other INCR b \n advance 2h \n sweep \n advance 2s \n sweep"} {
		source, target := newDatabase(t), newDatabase(t)
		source.runScript("ONCE t INCR a => :1 \n advance 2h \n ONCE t INCR a => :1")
		target.runScript(targetScript)
		copyRows(source, target).runScript("ONCE t INCR a => :1")
	}
}
