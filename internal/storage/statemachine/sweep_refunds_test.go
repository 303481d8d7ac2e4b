package statemachine

import (
	"fmt"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/storage/store"
)

func (d *driver) runSweeps(count, limit int) {
	for range count {
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
		for _, operation := range d.CollectExpired(d.position.Timestamp, allSlots, limit) {
			d.executeOperation(operation)
		}
	}
	d.Checkpoint(d.position, nil)
}

func TestRefundsPassABacklogOfExpiredKeys(t *testing.T) {
	const limit, sweepCount, holdCount = 4, 100, 10
	d, _ := newHookedDriver(t, smallLimits)
	for index := range limit*sweepCount - holdCount {
		d.requireReply(fmt.Sprintf("SET session:%d x EX 10", index), "OK")
	}
	for index := range holdCount {
		d.requireReply(fmt.Sprintf("SET {a}hold:%d x EX 20", index), "OK")
		d.requireReply(fmt.Sprintf("ONEXPIRE {a}hold:%d {a}stock 1", index), "OK")
	}
	d.position.Timestamp = d.position.Timestamp.Add(time.Hour)
	d.runSweeps(sweepCount/2, limit)
	d.requireReply("GET {a}stock", fmt.Sprint(holdCount))
	if actual, expected := d.GetKeyCount(), int64(limit*sweepCount/2+1); actual != expected {
		t.Fatalf("%d keys remain after half of the sweeps; expected %d", actual, expected)
	}
	if d.runSweeps(sweepCount/2, limit); d.GetKeyCount() != 1 {
		t.Fatalf("%d keys remain; expected only the counter", d.GetKeyCount())
	}
}

func TestSecondSweeperRefundsNoHoldTwice(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	placeHold := func(seat string) {
		d.executeOperation(compileLines(t, "SET "+seat+" held EX 20", "ONEXPIRE "+seat+" {a}stock 1"))
	}
	placeHold("{a}seat:1")
	placeHold("{a}seat:2")
	d.position.Timestamp = d.position.Timestamp.Add(time.Hour)
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
	// Both scans read the same rows, as the stores of two sites do.
	first := d.CollectExpired(d.position.Timestamp.Add(-sweepRetryDelay), allSlots, 10)
	second := d.CollectExpired(d.position.Timestamp, allSlots, 10)
	if len(first) != 1 || len(second) != 1 {
		t.Fatalf("the scans returned %d and %d operations; expected 1 each", len(first), len(second))
	}
	d.executeOperation(first[0])
	placeHold("{a}seat:1")
	d.executeOperation(second[0])
	d.requireReply("GET {a}stock", "$1\r\n2\r\n")
	d.requireReply("GET {a}seat:1", "held")
}

func TestRefundBehindTheSearchCursorPassesTheBacklog(t *testing.T) {
	const limit, backlogCount = 4, 400
	for name, isProposalRefused := range map[string]bool{"refused proposal": true, "row stored after its deadline": false} {
		t.Run(name, func(t *testing.T) {
			d, _ := newHookedDriver(t, smallLimits)
			for index := range backlogCount {
				d.requireReply(fmt.Sprintf("SET session:%d x EX 10", index), "OK")
			}
			d.executeOperation(compileLines(t, "SET {a}seat:1 held EX 30", "ONEXPIRE {a}seat:1 {a}stock 1"))
			secondHold := compileLines(t, "SET {a}seat:2 held EX 20", "ONEXPIRE {a}seat:2 {a}stock 1")
			if isProposalRefused {
				d.executeOperation(secondHold)
			}
			d.Checkpoint(d.position, nil)
			d.waitUntilApplied()
			now := d.position.Timestamp.Add(time.Minute)
			var operations []command.Operation
			for range 20 {
				operations = append(operations, d.CollectExpired(now, allSlots, limit)...)
			}
			if isProposalRefused {
				operations, now = nil, now.Add(sweepRetryDelay)
			} else {
				d.executeOperation(secondHold)
			}
			d.position.Timestamp = now
			for _, operation := range operations {
				d.executeOperation(operation)
			}
			d.runSweeps(20, limit)
			d.requireReply("GET {a}stock", "$1\r\n2\r\n")
			if actual := d.GetKeyCount(); actual < backlogCount/2 {
				t.Fatalf("%d keys remain; expected a backlog of at least %d", actual, backlogCount/2)
			}
		})
	}
}

func TestTombstoneOutlastsTheFailedSweepOfAnEarlierKey(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	executeTimeBounded := func(operations ...command.Operation) {
		for _, operation := range operations {
			operation.Payload, _ = command.AddTimeBounds(formats.MaxCluster, order.NewInstant(d.position.Timestamp), operation.Payload)
			operation.Payload[0] = 7 << 4 // This payload version stores an unbound refund, which needs the tombstone.
			d.executeOperation(operation)
		}
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
	}
	executeTimeBounded(compileLines(t, "SET {a}stock 5 EX 30", "SET {a}seat held EX 20", "ONEXPIRE {a}seat {a}stock 1"))
	d.position.Timestamp = d.position.Timestamp.Add(time.Hour)
	executeTimeBounded(compileLine(t, "GET {a}stock"))
	for index := range 3 {
		d.position.Timestamp = d.position.Timestamp.Add(sweepRetryDelay)
		if operations := d.CollectExpired(d.position.Timestamp, allSlots, 10); index > 0 {
			executeTimeBounded(operations...)
		}
		executeTimeBounded(d.CollectTombstones(d.position.Timestamp, 10)...)
	}
	d.store.Scan([]byte{'k'}, []byte{rowformat.IndexPrefix + 1}, func(key, _ []byte) bool {
		t.Errorf("row %q remains; expected no counter, tombstone or index row", key)
		return true
	})
}

// placeHolds stores count holds, which expire at intervals of a second from 21 s on.
func (d *driver) placeHolds(count int) {
	for index := range count {
		d.executeOperation(compileLines(d.t, fmt.Sprintf("SET {a}seat:%d held EX %d", index, 21+index), fmt.Sprintf("ONEXPIRE {a}seat:%d {a}stock 1", index)))
	}
	d.Checkpoint(d.position, nil)
	d.waitUntilApplied()
}

// countingStore counts the rows that the sweep reads.
type countingStore struct {
	store.Store
	rowCount int
}

func (s *countingStore) Get(key string) ([]byte, bool) {
	s.rowCount++
	return s.Store.Get(key)
}

func (s *countingStore) Scan(from, to []byte, visit func(key, value []byte) bool) {
	s.Store.Scan(from, to, func(key, value []byte) bool {
		s.rowCount++
		return visit(key, value)
	})
}

// No proposal is executed, so the rows in flight grow with each scan.
func TestRefundSearchExaminesEachRowOnce(t *testing.T) {
	const limit, scanCount = 100, 15
	d, _ := newHookedDriver(t, smallLimits)
	d.placeHolds(limit * (scanCount + 1))
	s, counted := &d.sweep, &countingStore{Store: d.sweep.store}
	s.store, s.slots = counted, allSlots
	for index := range scanCount {
		counted.rowCount, s.now = 0, d.position.Timestamp.Add(time.Hour+time.Duration(index)*sweepRetryDelay/20)
		if keyCount := len(s.collectRefunds(limit)); keyCount != limit || counted.rowCount > 2*limit+index+2 {
			t.Fatalf("scan %d returns %d keys after reading %d rows; expected %d, after two rows for each and one for each earlier scan", index, keyCount, counted.rowCount, limit)
		}
	}
}

func TestRefundBacklogHasTheOldestOutstandingDeadline(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	start := d.position.Timestamp
	d.requireReply("SET session x EX 10", "OK")
	d.placeHolds(3)
	scanAt := func(offset time.Duration, limit int, expectedDeadline time.Duration, isBehind bool) []command.Operation {
		t.Helper()
		d.Checkpoint(d.position, nil)
		d.waitUntilApplied()
		d.position.Timestamp = max(d.position.Timestamp, start.Add(offset))
		operations := d.CollectExpired(d.position.Timestamp, allSlots, limit)
		backlog := d.GetRefundBacklog()
		if actual := max(backlog.OldestDeadline.Sub(start), 0).Round(time.Second); actual != expectedDeadline || backlog.IsBehind != isBehind {
			t.Fatalf("at %v the oldest deadline is %v, and IsBehind %t; expected %v and %t", offset, actual, backlog.IsBehind, expectedDeadline, isBehind)
		}
		return operations
	}
	scanAt(15*time.Second, 10, 0, false) // The session has no refund, and is never removed.
	scanAt(30*time.Second, 1, 21*time.Second, true)
	d.executeOperation(scanAt(31*time.Second, 1, 21*time.Second, true)[0])
	d.executeOperation(scanAt(32*time.Second, 1, 21*time.Second, true)[0]) // It repeats the first proposal.
	d.executeOperation(scanAt(32*time.Second, 10, 23*time.Second, false)[0])
	scanAt(32*time.Second, 10, 0, false)
	d.requireReply("GET {a}stock", "$1\r\n3\r\n")
}

func TestRefundOfAnAdoptedSlotPassesTheBacklog(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	for index := range 100 {
		d.requireReply(fmt.Sprintf("SET session:%d x EX 10", index), "OK")
	}
	d.placeHolds(1)
	d.position.Timestamp = d.position.Timestamp.Add(time.Hour)
	if operations := d.CollectExpired(d.position.Timestamp, nil, 4); len(operations) > 0 {
		t.Fatalf("a partition without slots has %d operations; expected none", len(operations))
	}
	d.runSweeps(1, 4)
	d.requireReply("GET {a}stock", "$1\r\n1\r\n")
}
