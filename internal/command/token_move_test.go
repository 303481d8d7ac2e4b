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

// From cluster version 2 on, a slot move leaves a token that is past its deadline to the target's sweep. That must drop it
// whether or not the target's bound has already passed the deadline.
func TestMovedTokenPastItsDeadlineEndsAtTheNextSweep(t *testing.T) {
	for _, targetScript := range []string{"advance 1h1s", "ONCE other INCR b \n advance 1h1s \n sweep \n advance 2s \n sweep"} {
		source, target := newDatabase(t), newDatabase(t)
		source.runScript("ONCE t INCR a => :1")
		target.runScript("above 1m \n " + targetScript)
		copyRows(source, target).runScript("retention 2h \n RESOLVE a t 3601 => *2 committed :1 \n ONCE t INCR a => :1")
		target.runScript("sweep \n advance 2s \n sweep \n RESOLVE a t 3601 => *1 forgotten \n ONCE t INCR a => :2")
	}
}
