package statemachine

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const longTokenRetention = 24 * time.Hour

// storeOperation executes operation as of the driver's position, and waits until the store has its rows.
func (d *driver) storeOperation(operation command.Operation) (reply string) {
	operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, order.NewInstant(d.position.Timestamp), operation.Payload)
	reply = d.executeOperation(operation)
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	return reply
}

func (d *driver) requirePayment(token string, retention time.Duration, expected string) {
	d.t.Helper()
	operation, err := command.Compile(commandtest.SplitArguments("ONCE "+token+" DECRBY wallet 30"), command.Options{TokenRetention: retention})
	testutil.RequireNoError(d.t, err)
	if reply := d.storeOperation(operation); reply != expected+"\r\n" {
		d.t.Fatalf("the payment with token %s replied %q; expected %s", token, reply, expected)
	}
}

// sweepAt runs the sweep of a process that started at startTime, and returns once its bound holds.
func (d *driver) sweepAt(startTime order.Timestamp, uptime time.Duration) (operationCount int) {
	d.position.Timestamp = max(d.position.Timestamp, startTime.Add(uptime))
	d.UpdateTokenClock(startTime.Add(uptime), uptime, clockTestRetention)
	operations := d.CollectExpired(startTime.Add(uptime), allSlots, 100)
	for _, operation := range operations {
		d.storeOperation(operation)
	}
	d.position.Timestamp = d.position.Timestamp.Add(tokenBoundInterval)
	return len(operations)
}

// The token is written for a day, and the process restarts at once with a clock that is two days ahead.
func TestTokenLastsItsOwnRetentionAfterRebootWithClocksAhead(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	d.requirePayment("long", longTokenRetention, ":-30")
	startTime := d.position.Timestamp.Add(2 * longTokenRetention)
	for uptime := time.Duration(0); uptime < longTokenRetention; uptime += clockTestRetention {
		if operationCount := d.sweepAt(startTime, uptime); uptime <= clockTestRetention && operationCount > 0 {
			t.Fatal("the sweep raises the token bound within one token_retention of the start")
		}
		d.requirePayment("long", longTokenRetention, ":-30")
	}
	d.sweepAt(startTime, longTokenRetention+clockTestRetention)
	d.requirePayment("long", longTokenRetention, ":-60")
}

func TestRaiseForShortTokenKeepsLongTokenAfterRebootWithClocksAhead(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	d.requirePayment("long", longTokenRetention, ":-30")
	d.requirePayment("short", clockTestRetention, ":-60")
	startTime := d.position.Timestamp.Add(2 * longTokenRetention)
	d.sweepAt(startTime, 0)
	d.sweepAt(startTime, 2*clockTestRetention)
	d.requirePayment("long", longTokenRetention, ":-30")
	d.requirePayment("short", clockTestRetention, ":-90")
}

// The next process continues from the stored bound, which must follow the time although no token is due.
func TestRestartAfterIdleTimeDelaysTokensByAtMostTwoRetentions(t *testing.T) {
	const idleTime = longTokenRetention / 2
	d, _ := newHookedDriver(t, smallLimits)
	startTime := d.position.Timestamp
	d.sweepAt(startTime, 0)
	d.requirePayment("long", longTokenRetention, ":-30")
	for uptime := clockTestRetention; uptime <= idleTime; uptime += clockTestRetention {
		d.sweepAt(startTime, uptime)
	}
	d.sweep.tokenClock = tokenClock{}
	d.sweepAt(startTime.Add(idleTime), 0)
	d.requirePayment("short", clockTestRetention, ":-60")
	d.sweepAt(startTime.Add(idleTime), 3*clockTestRetention+time.Minute)
	d.requirePayment("short", clockTestRetention, ":-90")
	d.requirePayment("long", longTokenRetention, ":-30")
}

// A new partition has no bound, and receives a token that is half a day old.
func TestMovedLongTokenDelaysTokensOnlyToItsHorizon(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	d.requirePayment("long", longTokenRetention, ":-30")
	startTime := d.position.Timestamp.Add(longTokenRetention / 2)
	d.sweepAt(startTime, 0)
	for slot := range allSlots.IterateSlots() { // Each slot of a new partition comes with a horizon.
		horizon := rowformat.Row{StorageKey: rowformat.AppendSlotPrefix(nil, rowformat.RowHorizon, slot.First), Value: rowformat.EncodeHorizon(rowformat.Horizon{CreatedAt: order.ConvertTimestamp(startTime)})}
		operation, err := command.CompileRows([]rowformat.Row{horizon}, command.RowOptions{Mode: command.RowModeCopy})
		testutil.RequireNoError(t, err)
		d.executeOperation(operation)
	}
	d.requirePayment("short", clockTestRetention, ":-60")
	d.sweepAt(startTime, clockTestRetention)
	d.sweepAt(startTime, 2*clockTestRetention+time.Minute)
	d.requirePayment("short", clockTestRetention, ":-90")
	d.requirePayment("long", longTokenRetention, ":-30")
}
