package command_test

import (
	"strings"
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

// See journal/bugs/restricted-user-aborts-foreign-write.md.
func TestRestrictedUserCannotUseUpTokenOfWriteWithoutKeys(t *testing.T) {
	d := newDatabase(t)
	d.options.Permissions = command.NewKeyPermissions("carts", []string{"cart:*"})
	d.runScript("ONCE order-1 INCR cart:{s} => :1")
	d.options.Permissions = nil
	d.runScript("ONCE order-1 PUBLISH sold:{s} 7 => :0")
	d.runScript("RESOLVE sold:{s} order-1 0 => *2 committed :0")
	if reply := d.runLine("ONCE order-1 PUBLISH sold:{s} 8"); !strings.Contains(reply, "already used") {
		t.Errorf("another PUBLISH with that token replies %q, expected an error for the used token", reply)
	}
}

func TestWriteWithoutKeysOfRestrictedUserRunsOnceUnderAnotherUser(t *testing.T) {
	d := newDatabase(t)
	d.options.Permissions = command.NewKeyPermissions("carts", []string{"cart:*"})
	d.runScript("ONCE order-1 PUBLISH cart:{s} 7 => :0")
	d.options.Permissions = nil
	d.runScript("ONCE order-1 PUBLISH cart:{s} 7 => :0")
	// A second execution would have added a record without a scope, which this write would match.
	d.runScript("ONCE order-1 INCR wallet:{s} => :1")
}
