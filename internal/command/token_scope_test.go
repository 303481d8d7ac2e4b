package command_test

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

// The key of RESOLVE only names the slot, so an observer with key patterns can ask about a write of other keys that is in flight.
func TestRestrictedObserverAgreesWithTheSender(t *testing.T) {
	const resolve, aborted = "RESOLVE order:{s} order-1 0", "*1 aborted"
	d := newDatabase(t)
	d.options.Permissions = command.NewKeyPermissions("orders", []string{"order:*"})
	observed := d.runLine(resolve)
	d.options.Permissions = nil
	d.runLine("ONCE order-1 DECRBY wallet:{s} 30")
	knownissue.ExpectFailure(t, func() error {
		if outcome := d.runLine(resolve); observed == aborted && outcome != aborted {
			return fmt.Errorf("the sender's RESOLVE replied %q after the observer's %q", outcome, observed)
		}
		return nil
	})
}
