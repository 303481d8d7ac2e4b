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
	d.options.Permissions = command.NewKeyPermissions("orders", []string{"order:*", "order-*"})
	observed := d.runLine(resolve)
	d.options.Permissions = nil
	d.runLine("ONCE order-1 DECRBY wallet:{s} 30")
	if outcome := d.runLine(resolve); observed != aborted || outcome != aborted {
		t.Errorf("the observer's RESOLVE replied %q and the sender's %q, expected %q for both", observed, outcome, aborted)
	}
}

// See journal/bugs/restricted-user-aborts-foreign-write.md.
func TestRestrictedUserCannotUseUpTokenOfWriteWithoutKeys(t *testing.T) {
	d := newDatabase(t)
	d.options.Permissions = command.NewKeyPermissions("carts", []string{"cart:*"})
	d.runScript("ONCE order-1 INCR cart:{s} => :1")
	d.options.Permissions = nil
	d.runScript("ONCE order-2 PUBLISH sold:{s} 7 => :0")
	knownissue.ExpectFailure(t, func() error {
		if reply := d.runLine("ONCE order-1 PUBLISH sold:{s} 7"); reply != ":0" {
			return fmt.Errorf("the PUBLISH replies %q, expected :0", reply)
		}
		return nil
	})
}
