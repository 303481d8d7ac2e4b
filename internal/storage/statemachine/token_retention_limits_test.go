package statemachine

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func checkRepeatedPayment(d *driver) error {
	operation, err := command.Compile(commandtest.SplitArguments("ONCE long DECRBY wallet 30"), command.Options{TokenRetention: longTokenRetention})
	testutil.RequireNoError(d.t, err)
	if reply := d.storeOperation(operation); reply != ":-30\r\n" {
		return fmt.Errorf("the repeated payment replied %q; expected its first reply -30", reply)
	}
	return nil
}

// requireSinglePayment calls runFaults with right clocks, and then with clocks that are ahead by skew. runFaults
// pays with the token "long", and returns the partition that has it, less than longTokenRetention later.
func requireSinglePayment(t *testing.T, skew time.Duration, runFaults func(t *testing.T, skew time.Duration) *driver) {
	t.Run("right clocks", func(t *testing.T) { testutil.RequireNoError(t, checkRepeatedPayment(runFaults(t, 0))) })
	t.Run("clocks ahead", func(t *testing.T) { testutil.RequireNoError(t, checkRepeatedPayment(runFaults(t, skew))) })
}

// storeShortToken writes a key whose slot is not that of the wallet.
func (d *driver) storeShortToken() {
	d.storeWithOptions("ONCE short INCR visits", command.Options{TokenRetention: clockTestRetention})
}

func (d *driver) storeRestrictedPayment() {
	d.storeWithOptions("ONCE long DECRBY wallet 30", command.Options{TokenRetention: longTokenRetention, Permissions: command.NewKeyPermissions("payer", []string{"wallet"})})
}

// storeJoiningWrite adds a record to the row of storeRestrictedPayment.
func (d *driver) storeJoiningWrite() {
	d.storeWithOptions("ONCE long INCR {wallet}visits", command.Options{TokenRetention: clockTestRetention})
}

func (d *driver) storeWithOptions(line string, options command.Options) {
	operation, err := command.Compile(commandtest.SplitArguments(line), options)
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
	slot, rebase := slotmap.GetSlot([]byte(key)), rowformat.NewTokenRebase(source.store, source.sweep.now, source.GetTokenJumpTime(), clockTestRetention)
	rowformat.ScanRows(source.store, slot, slot, func(row rowformat.Row) bool {
		operation, err := command.CompileRows([]rowformat.Row{rebase.ShiftLongToken(row.Clone())}, command.RowOptions{Mode: command.RowModeCopy})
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
	requireSinglePayment(t, segmentEnd-time.Duration(firstTime)-clockTestRetention-time.Second, func(t *testing.T, skew time.Duration) *driver {
		directory := t.TempDir()
		currentFormat := formats.TokenManifest
		formats.TokenManifest = formats.New("token manifest of cluster version 1", 1, 1)
		defer func() { formats.TokenManifest = currentFormat }()
		m, _, err := Open(directory, Options{})
		testutil.RequireNoError(t, err)
		earlier := &driver{m, t, order.Position{Epoch: 1, Timestamp: firstTime}}
		earlier.requirePayment("long", longTokenRetention, ":-30")
		earlier.position.Timestamp = earlier.position.Timestamp.Add(skew)
		earlier.storeShortToken()
		testutil.RequireNoError(t, m.Close())

		formats.TokenManifest = currentFormat
		m, _, err = Open(directory, Options{})
		testutil.RequireNoError(t, err)
		d := newDriver(t, m)
		d.position = earlier.position
		d.sweepBetween(d.position.Timestamp, 0, 4*clockTestRetention)
		return d
	})
}

// raiseBoundAhead raises the bound while the clocks are ahead by lead, and then restarts the process with right clocks.
func (d *driver) raiseBoundAhead(lead time.Duration) {
	firstTime := d.position.Timestamp
	d.sweepAt(firstTime.Add(lead), 0)
	d.storeShortToken()
	d.sweepBetween(firstTime.Add(lead), clockTestRetention, 3*clockTestRetention)
	d.position, d.sweep.tokenClock = order.Position{Epoch: 2, Timestamp: firstTime.Add(4 * clockTestRetention)}, tokenClock{}
}

// payBehindBound pays after raiseBoundAhead, and then sweeps with clocks that are ahead by skew.
func payBehindBound(t *testing.T, lead, skew, lastUptime time.Duration) *driver {
	d := openDriver(t)
	d.raiseBoundAhead(lead)
	d.requirePayment("long", longTokenRetention, ":-30")
	d.sweepBetween(d.position.Timestamp.Add(skew), 0, lastUptime)
	return d
}

// The bound is beyond the token's deadline, so the token gets a row in the expiry index.
func TestLongTokenInExpiryIndexSurvivesRebootWithClocksAhead(t *testing.T) {
	requireSinglePayment(t, 2*longTokenRetention, func(t *testing.T, skew time.Duration) *driver {
		return payBehindBound(t, 2*longTokenRetention, skew, 2*clockTestRetention)
	})
}

// The bound is between the token's creation and its deadline.
func TestLongTokenBehindBoundSurvivesRebootWithClocksAhead(t *testing.T) {
	requireSinglePayment(t, 2*longTokenRetention, func(t *testing.T, skew time.Duration) *driver {
		return payBehindBound(t, longTokenRetention-2*clockTestRetention, skew, 8*clockTestRetention)
	})
}

func TestLongTokenBehindBoundIsDroppedAfterItsRetention(t *testing.T) {
	for _, lead := range []time.Duration{longTokenRetention / 2, 2 * longTokenRetention} {
		payBehindBound(t, lead, 2*longTokenRetention, longTokenRetention+2*clockTestRetention).requirePayment("long", longTokenRetention, ":-60")
	}
}

// A move adds to a long token's retention only the lag of its source's bound.
func TestMovedLongTokenIsDroppedAfterItsRetention(t *testing.T) {
	source, target := openDriver(t), openDriver(t)
	startTime := source.position.Timestamp
	source.requirePayment("long", longTokenRetention, ":-30")
	source.sweepBetween(startTime, 0, longTokenRetention/2)
	target.sweepBetween(startTime, 0, longTokenRetention/2)
	target.copySlot(source, "wallet")
	target.sweepAt(startTime, longTokenRetention-time.Minute)
	target.requirePayment("long", longTokenRetention, ":-30")
	target.sweepAt(startTime, longTokenRetention+2*clockTestRetention)
	target.requirePayment("long", longTokenRetention, ":-60")
}

// After the reboot, the token clock of the partition without a long token follows the lower end.
func TestLongTokenSurvivesSlotMoveAfterRebootWithClocksAhead(t *testing.T) {
	for _, movedKey := range []string{"wallet", "visits"} {
		t.Run("slot of "+movedKey, func(t *testing.T) {
			requireSinglePayment(t, 2*longTokenRetention, func(t *testing.T, skew time.Duration) *driver {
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

// After the reboot, another user's write joins the row of the payment, and gives it dates of the wrong time.
func TestLongTokenInSharedRowSurvivesSlotMoveAfterRebootWithClocksAhead(t *testing.T) {
	requireSinglePayment(t, 2*longTokenRetention, func(t *testing.T, skew time.Duration) *driver {
		source, target := openDriver(t), openDriver(t)
		source.storeRestrictedPayment()
		startTime := source.position.Timestamp.Add(skew)
		source.sweepBetween(startTime, 0, 3*clockTestRetention)
		target.sweepBetween(startTime, 0, 3*clockTestRetention)
		source.storeJoiningWrite()
		target.copySlot(source, "wallet")
		target.sweepBetween(startTime, 4*clockTestRetention, 6*clockTestRetention)
		return target
	})
}

// moveBehindBound moves a payment with right clocks after raiseBoundAhead, and then sweeps with clocks that are ahead by skew.
func moveBehindBound(t *testing.T, skew, lastUptime time.Duration) *driver {
	source, target := openDriver(t), openDriver(t)
	target.raiseBoundAhead(longTokenRetention - 2*clockTestRetention)
	source.position = target.position
	source.requirePayment("long", longTokenRetention, ":-30")
	target.copySlot(source, "wallet")
	target.sweepBetween(target.position.Timestamp.Add(skew), 0, lastUptime)
	return target
}

func TestLongTokenMovedBehindBoundSurvivesRebootWithClocksAhead(t *testing.T) {
	requireSinglePayment(t, 2*longTokenRetention, func(t *testing.T, skew time.Duration) *driver {
		return moveBehindBound(t, skew, 8*clockTestRetention)
	})
}

func TestLongTokenMovedBehindBoundIsDroppedAfterItsRetention(t *testing.T) {
	moveBehindBound(t, 2*longTokenRetention, longTokenRetention+2*clockTestRetention).requirePayment("long", longTokenRetention, ":-60")
}

// Another user's write joins the row of the payment while the bound is ahead, and makes that row a compact one.
func TestLongTokenInSharedRowBehindBoundSurvivesRebootWithClocksAhead(t *testing.T) {
	requireSinglePayment(t, 2*longTokenRetention, func(t *testing.T, skew time.Duration) *driver {
		d := openDriver(t)
		d.raiseBoundAhead(longTokenRetention - 2*clockTestRetention)
		d.storeRestrictedPayment()
		d.storeJoiningWrite()
		d.sweepBetween(d.position.Timestamp.Add(skew), 0, 8*clockTestRetention)
		return d
	})
}

// The bound of the target is half a retention ahead of the payment. The move follows a reboot with clocks that are ahead by skew.
func TestTokenMovedAfterSecondRebootWithClocksAheadLastsItsRetention(t *testing.T) {
	checkRepeat := func(skew time.Duration) error {
		source, target := openDriver(t), openDriver(t)
		firstTime := target.position.Timestamp
		target.sweepAt(firstTime, 0)
		target.storeShortToken()
		target.sweepAt(firstTime, clockTestRetention+time.Minute)
		target.position, target.sweep.tokenClock = order.Position{Epoch: 2, Timestamp: firstTime.Add(clockTestRetention / 2)}, tokenClock{}
		source.position = target.position
		startTime := source.position.Timestamp.Add(skew)
		source.requirePayment("long", clockTestRetention, ":-30")
		source.sweepAt(startTime, 0)
		target.sweepAt(startTime, 0)
		target.copySlot(source, "wallet")
		target.sweepAt(startTime, 3*clockTestRetention/4)
		return checkRepeatedPayment(target)
	}
	testutil.RequireNoError(t, checkRepeat(0))
	testutil.RequireNoError(t, checkRepeat(clockTestRetention/2))
	testutil.RequireNoError(t, checkRepeat(2*longTokenRetention))
}

// A shift would change the digests by which a resumed move keeps its copied rows.
func TestSlotMoveShiftsNoOrdinaryTokenCreatedAfterTheStart(t *testing.T) {
	source, target := openDriver(t), openDriver(t)
	startTime := source.position.Timestamp
	source.sweepAt(startTime, 0)
	source.requirePayment("long", clockTestRetention, ":-30")
	source.sweepAt(startTime, clockTestRetention/2)
	target.copySlot(source, "wallet")
	target.sweepAt(startTime, 0)
	target.sweepAt(startTime, clockTestRetention+time.Minute)
	target.requirePayment("long", clockTestRetention, ":-60")
}
