package command_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestAcceptedStepBackKeepsMaximumDeadline(t *testing.T) {
	const expected = ":9223372036854775807"
	d := newDatabase(t)
	d.runScript("SET a 1 PXAT 9223372036854775807")
	d.unixOffset = time.Hour
	d.runScript("PEXPIRETIME a => " + expected)
	d.unixOffset = -time.Hour
	knownissue.ExpectFailure(t, func() error {
		if reply := d.runLine("PEXPIRETIME a"); reply != expected {
			return fmt.Errorf("PEXPIRETIME replies %q with unixOffset %v; expected %s", reply, d.unixOffset, expected)
		}
		return nil
	})
}
