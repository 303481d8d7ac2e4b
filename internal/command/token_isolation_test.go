package command_test

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
)

func TestRestrictedUserCannotAbortWriteOfOtherKeys(t *testing.T) {
	d := newDatabase(t)
	d.options.Permissions = command.NewKeyPermissions("carts", []string{"cart:*"})
	d.runLine("RESOLVE cart:{s} order-1 0")
	d.options.Permissions = nil
	knownissue.ExpectFailure(t, func() error {
		if reply := d.runLine("ONCE order-1 INCR seat:{s}"); reply != ":1" {
			return fmt.Errorf("the write got %q after another user's RESOLVE, expected :1", reply)
		}
		return nil
	})
}
