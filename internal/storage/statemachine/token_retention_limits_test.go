package statemachine

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// expectRepeatedPayment calls runFaults with right clocks, and then with clocks that are ahead by skew. runFaults
// pays with the token "long", and returns the partition that has it, less than longTokenRetention later.
func expectRepeatedPayment(t *testing.T, skew time.Duration, runFaults func(t *testing.T, skew time.Duration) *driver) {
	checkRepeat := func(d *driver) error {
		operation, err := command.Compile(commandtest.SplitArguments("ONCE long DECRBY wallet 30"), command.Options{TokenRetention: longTokenRetention})
		testutil.RequireNoError(d.t, err)
		if reply := d.storeOperation(operation); reply != ":-30\r\n" {
			return fmt.Errorf("the repeated payment replied %q; expected its first reply -30", reply)
		}
		return nil
	}
	t.Run("right clocks", func(t *testing.T) { testutil.RequireNoError(t, checkRepeat(runFaults(t, 0))) })
	t.Run("clocks ahead", func(t *testing.T) {
		d := runFaults(t, skew)
		knownissue.ExpectFailure(t, func() error { return checkRepeat(d) })
	})
}

// storeShortToken writes a key whose slot is not that of the wallet.
func (d *driver) storeShortToken() {
	operation, err := command.Compile(commandtest.SplitArguments("ONCE short INCR visits"), command.Options{TokenRetention: clockTestRetention})
	testutil.RequireNoError(d.t, err)
	d.storeOperation(operation)
}

// sweepBetween calls sweepAt once in each clockTestRetention, for the uptimes in [first, last].
func (d *driver) sweepBetween(startTime order.Timestamp, first, last time.Duration) {
	for uptime := first; uptime <= last; uptime += clockTestRetention {
		d.sweepAt(startTime, uptime)
	}
}

// copySlot writes the rows of key's slot in source, as a slot move does.
func (d *driver) copySlot(source *driver, key string) {
	slot := slotmap.GetSlot([]byte(key))
	rowformat.ScanRows(source.store, slot, slot, func(row rowformat.Row) bool {
		operation, err := command.CompileRows([]rowformat.Row{row.Clone()}, command.RowOptions{Mode: command.RowModeCopy})
		testutil.RequireNoError(d.t, err)
		d.storeOperation(operation)
		return true
	})
}

// The skew puts both deadlines into one segment, whose manifest of cluster version 1 lacks the earliest creation time.
func TestLongTokenOfClusterVersion1SurvivesRebootWithClocksAhead(t *testing.T) {
	const segmentMask = 1<<22 - 1 // for longTokenRetention, in milliseconds
	firstTime := order.Timestamp(1e18)
	segmentEnd := time.Duration(order.ConvertTimestamp(firstTime.Add(longTokenRetention))|segmentMask) * time.Millisecond
	expectRepeatedPayment(t, segmentEnd-time.Duration(firstTime)-clockTestRetention-time.Second, func(t *testing.T, skew time.Duration) *driver {
		directory := t.TempDir()
		testutil.SetClusterVersion(t, 1)
		m, _, err := Open(directory, Options{})
		testutil.RequireNoError(t, err)
		earlier := &driver{m, t, order.Position{Epoch: 1, Timestamp: firstTime}}
		earlier.requirePayment("long", longTokenRetention, ":-30")
		earlier.position.Timestamp = earlier.position.Timestamp.Add(skew)
		earlier.storeShortToken()
		testutil.RequireNoError(t, m.Close())

		testutil.SetClusterVersion(t, 2)
		m, _, err = Open(directory, Options{})
		testutil.RequireNoError(t, err)
		d := newDriver(t, m)
		d.position = earlier.position
		d.sweepBetween(d.position.Timestamp, 0, 4*clockTestRetention)
		return d
	})
}

// Clocks that were ahead have raised the bound, so the token gets a row in the expiry index. They are right at its write, and then ahead again.
func TestLongTokenInExpiryIndexSurvivesRebootWithClocksAhead(t *testing.T) {
	expectRepeatedPayment(t, 2*longTokenRetention, func(t *testing.T, skew time.Duration) *driver {
		d := openDriver(t)
		firstTime := d.position.Timestamp
		d.sweepAt(firstTime.Add(2*longTokenRetention), 0)
		d.storeShortToken()
		d.sweepBetween(firstTime.Add(2*longTokenRetention), clockTestRetention, 3*clockTestRetention)

		d.position = order.Position{Epoch: 2, Timestamp: firstTime.Add(4 * clockTestRetention)}
		d.requirePayment("long", longTokenRetention, ":-30")
		d.sweep.tokenClock = tokenClock{}
		d.sweepBetween(d.position.Timestamp.Add(skew), 0, 2*clockTestRetention)
		return d
	})
}

// After the reboot, the token clock of the partition without a long token follows the lower end.
func TestLongTokenSurvivesSlotMoveAfterRebootWithClocksAhead(t *testing.T) {
	for _, movedKey := range []string{"wallet", "visits"} {
		t.Run("slot of "+movedKey, func(t *testing.T) {
			expectRepeatedPayment(t, 2*longTokenRetention, func(t *testing.T, skew time.Duration) *driver {
				source, target := openDriver(t), openDriver(t)
				source.requirePayment("long", longTokenRetention, ":-30")
				startTime := source.position.Timestamp.Add(skew)
				target.sweepAt(startTime, 0)
				target.storeShortToken()
				source.sweepBetween(startTime, 0, 3*clockTestRetention)
				target.sweepBetween(startTime, clockTestRetention, 3*clockTestRetention)
				if movedKey == "visits" {
					source, target = target, source
				}
				target.copySlot(source, movedKey)
				target.sweepBetween(startTime, 4*clockTestRetention, 6*clockTestRetention)
				return target
			})
		})
	}
}
