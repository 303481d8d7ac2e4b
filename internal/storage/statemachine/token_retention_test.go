package statemachine

import (
	"errors"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// The token is written for a day, and the process restarts at once with a clock that is two days ahead.
func TestTokenLastsItsOwnRetentionAfterRebootWithClocksAhead(t *testing.T) {
	const tokenRetention = 24 * time.Hour
	d, _ := newHookedDriver(t, smallLimits)
	operation, err := command.Compile(commandtest.SplitArguments("ONCE payment DECRBY wallet 30"), command.Options{TokenRetention: tokenRetention})
	testutil.RequireNoError(t, err)
	operation.Payload, _ = command.AddTimeBounds(order.NewInstant(d.position.Timestamp), operation.Payload)
	if reply := d.executeOperation(operation); reply != ":-30\r\n" {
		t.Fatalf("the payment replied %q; expected :-30", reply)
	}
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	isSweepDue := func(uptime time.Duration) bool {
		lowerEnd := d.position.Timestamp.Add(2*tokenRetention + uptime)
		d.UpdateTokenClock(lowerEnd, uptime, clockTestRetention)
		return len(d.CollectExpired(lowerEnd, allSlots, 100)) > 0
	}
	if isSweepDue(0) {
		t.Fatal("the sweep raises the token bound at the start of the process")
	}
	knownissue.ExpectFailure(t, func() error {
		if isSweepDue(clockTestRetention) {
			return errors.New("the sweep raises the token bound one token_retention after the start, past a token with a retention of a day")
		}
		return nil
	})
}
