package command_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestAcceptedStepKeepsAbsoluteDeadlineOfEarlierRelease(t *testing.T) {
	d := newDatabase(t)
	d.version = 8 // that of release 05be01f4
	d.runScript("SET earlier 1 EXAT 2000000100")
	d.version = 0
	d.runScript("SET current 1 EXAT 2000000100")
	d.unixOffset = -1000 * time.Second
	d.runScript("advance 101s \n EXISTS current => :1")
	knownissue.ExpectFailure(t, func() error {
		if reply := d.runLine("EXISTS earlier"); reply != ":1" {
			return fmt.Errorf("EXISTS replies %q 999 s before the Unix time of EXAT; expected :1", reply)
		}
		return nil
	})
}
