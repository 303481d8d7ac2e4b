package statemachine

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
)

// steppedDriver proposes with the time bounds of a site that has unixOffset and hasPendingStep, and sweeps slots.
type steppedDriver struct {
	*driver
	unixOffset     time.Duration
	hasPendingStep bool
	slots          slotmap.Table
}

func (d *steppedDriver) getInterval() order.Interval {
	now := order.NewInstant(d.position.Timestamp)
	now.UnixOffset, now.HasPendingStep = d.unixOffset, d.hasPendingStep
	return now
}

func (d *steppedDriver) proposeOperation(operation command.Operation) {
	operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload)
	if reply := d.executeOperation(operation); reply == "" || reply[0] == '-' {
		d.t.Fatalf("the proposal replied %q, expected a result", reply)
	}
}

// writeHolds writes holdCount keys whose absolute deadline is an hour ahead, each with a refund of 1.
func (d *steppedDriver) writeHolds(holdCount int) {
	unixDeadline := order.ConvertTimestamp(d.position.Timestamp.Add(d.unixOffset + time.Hour))
	d.proposeOperation(compileLine(d.t, "SET {s}stock 0"))
	for index := range holdCount {
		d.proposeOperation(compileLine(d.t, fmt.Sprintf("SET {s}hold%d held PXAT %d", index, unixDeadline)))
		d.proposeOperation(compileLine(d.t, fmt.Sprintf("ONEXPIRE {s}hold%d {s}stock 1", index)))
	}
}

// collectSweep advances the time by sweepRetryDelay, and returns the proposals of one sweep.
func (d *steppedDriver) collectSweep() []command.Operation {
	d.applyChanges()
	d.position.Timestamp = d.position.Timestamp.Add(sweepRetryDelay)
	d.UpdateRebaseTarget(d.getInterval(), d.slots)
	return d.CollectExpired(d.position.Timestamp, d.slots, 1000)
}

// requireStockAfterSweeps also requires that the sweep has no further proposal.
func (d *steppedDriver) requireStockAfterSweeps(expectedStock int) {
	d.t.Helper()
	const sweepCount = 6
	for range sweepCount {
		for _, operation := range d.collectSweep() {
			d.proposeOperation(operation)
		}
	}
	if operations := d.collectSweep(); len(operations) > 0 {
		d.t.Fatalf("the sweep has %d proposals after %d scans, expected none", len(operations), sweepCount)
	}
	d.requireReply("GET {s}stock", fmt.Sprintf("\n%d\r", expectedStock))
}

func openSteppedDriver(t *testing.T, holdCount int) *steppedDriver {
	d := &steppedDriver{driver: openDriver(t), slots: allSlots}
	d.writeHolds(holdCount)
	d.requireStockAfterSweeps(0)
	return d
}

func TestSweepRebasesDeadlinesAfterEachAcceptedStep(t *testing.T) {
	const holdCount = 2*maxRepairs + 1
	d := openSteppedDriver(t, holdCount)
	d.unixOffset = 30 * time.Minute
	d.requireStockAfterSweeps(0)
	d.unixOffset = time.Hour
	d.collectSweep() // These proposals are lost.
	d.requireStockAfterSweeps(holdCount)
}

func TestSweepRebasesDeadlinesOnlyAfterAPendingStep(t *testing.T) {
	d := openSteppedDriver(t, 1)
	d.unixOffset, d.hasPendingStep = time.Hour, true
	d.requireStockAfterSweeps(0)
	d.hasPendingStep = false
	d.requireStockAfterSweeps(1)
}

func TestSweepRebasesDeadlinesOfAnAdoptedSlot(t *testing.T) {
	d := openSteppedDriver(t, 1)
	d.unixOffset, d.slots = time.Hour, nil
	d.requireStockAfterSweeps(0)
	d.slots = allSlots
	d.requireStockAfterSweeps(1)
}

func TestSweepRebasesADeadlineThatALaggingSiteHasConvertedBack(t *testing.T) {
	d := openSteppedDriver(t, 1)
	d.unixOffset = 30 * time.Minute
	d.requireStockAfterSweeps(0)
	laggingSite := steppedDriver{driver: d.driver, hasPendingStep: true}
	laggingSite.proposeOperation(compileLine(t, "APPEND {s}hold0 x"))
	d.position.Timestamp = d.position.Timestamp.Add(30 * time.Minute)
	d.requireStockAfterSweeps(1)
}

func TestSweepRemovesAKeyWhoseRebasedDeadlinePrecedesTheEpoch(t *testing.T) {
	d := openSteppedDriver(t, 1)
	d.unixOffset = 2 * time.Duration(d.position.Timestamp)
	d.requireStockAfterSweeps(1)
}
