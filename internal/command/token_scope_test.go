package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/command"
)

// The key of RESOLVE only names the slot, so an observer with key patterns can ask about a write of other keys that is in flight.
func TestRestrictedObserverAgreesWithTheSender(t *testing.T) {
	const resolve, aborted = "RESOLVE order:{s} order-1 0", "*1 aborted"
	d := newDatabase(t)
	d.options.Permissions = command.NewKeyPermissions("orders", []string{"order:*", "order-*"})
	observed := d.runLine(resolve)
	d.options.Permissions = nil
	d.runLine("ONCE order-1 DECRBY wallet:{s} 30")
	if outcome := d.runLine(resolve); observed != aborted || outcome != aborted {
		t.Errorf("the observer's RESOLVE replied %q and the sender's %q, expected %q for both", observed, outcome, aborted)
	}
}
