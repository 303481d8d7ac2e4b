package command_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// expectReplay runs commands, which are separated by semicolons, behind one offset change. The reply must contain expected.
func (d *database) expectReplay(generation uint32, previous, next int64, commands, expected string) {
	d.t.Helper()
	transaction := command.NewTransaction(d.options)
	change := command.OffsetChange{Key: []byte("lane"), Generation: generation, Previous: previous, Next: next, DeadlineMilliseconds: d.addMilliseconds(time.Hour)}
	testutil.RequireNoError(d.t, transaction.AddOffsetChange(change))
	for _, arguments := range splitTransaction(commands) {
		testutil.RequireNoError(d.t, transaction.AddCommand(command.Lookup(arguments[0]), arguments))
	}
	if reply := d.submitOperation(transaction.Compile(nil)); !strings.Contains(reply, expected) {
		d.t.Fatalf("the replay of %q from offset %d got %q; expected %q", commands, previous, reply, expected)
	}
}

func (d *database) expectLineReply(line, expected string) {
	d.t.Helper()
	if reply := d.runCommand(splitTransaction(line)[0]); !strings.Contains(reply, expected) {
		d.t.Fatalf("%s got %q; expected %q", line, reply, expected)
	}
}

func TestReplayTakesEffectOnceAndWhole(t *testing.T) {
	for _, partitionCount := range []int{1, 3} {
		d, anyOffset := newDatabase(t), int64(command.AnyOffset)
		d.partitionCount = partitionCount
		d.expectReplay(1, 0, 10, "INCR a", "is absent")
		d.expectReplay(1, anyOffset, 100, "", ":100\r")
		d.expectReplay(1, 100, 110, "INCR a; LPUSH b x", ":110\r")
		d.expectReplay(1, 100, 110, "INCR a; LPUSH b x", command.ErrOffsetPassed.Error())
		d.expectReplay(1, anyOffset, 100, "", ":110\r") // A delayed copy of the first.
		d.expectReplay(1, 120, 130, "INCR a", "is not the one that precedes")
		d.expectReplay(1, 110, 120, "INCR a; INCR b", "WRONGTYPE")
		d.expectReplay(1, 110, 120, "INCR a; SET c 1 UNKNOWN", "EXECABORT")
		d.expectLineReply("LLEN b", ":1\r")
		d.expectReplay(3, anyOffset, anyOffset, "", ":110\r")
		d.expectReplay(1, 110, 120, "INCR a", command.ErrRunSuperseded.Error())
		d.expectReplay(1, anyOffset, 100, "", command.ErrRunSuperseded.Error())
		d.expectReplay(3, 110, 120, "DEL b; INCR a", ":1\r\n:2\r")
		d.expectReplay(3, anyOffset, anyOffset, "", fmt.Sprintf(":120\r\n:%d\r", int64(order.HashKey([]byte("a")))))
		d.expectLineReply("EXISTS lane", ":0\r")
	}
}

func TestSuspendedKeyOutlastsItsDeadline(t *testing.T) {
	d := newDatabase(t)
	slot := slotmap.GetSlot([]byte("{a}"))
	writeSuspension := func(row rowformat.Row) {
		operation, err := command.CompileRows([]rowformat.Row{row}, command.RowOptions{Mode: command.RowModeOverwrite})
		if d.submitOperation(operation, err); !slices.Contains(operation.Keys, order.GetSlotKey(slot)) {
			t.Fatalf("the write of a suspension declares %v; expected it to be slot-wide", operation.Keys)
		}
	}
	row := rowformat.NewExpirySuspensionRow(slot, d.addMilliseconds(time.Hour))
	writeSuspension(row)
	past := d.addMilliseconds(-time.Second)
	d.expectReplay(1, command.AnyOffset, 0, fmt.Sprintf("SET {a}seat sold PXAT %d; SET {a}hold held; PEXPIREAT {a}hold %d; SET {b}other 1 PXAT %d", past, past, past), ":0\r")
	d.sweepExpired()
	if sweeps := command.CollectExpired(d.state, d.state, d.now, 1000); len(sweeps) > 0 {
		t.Fatalf("the sweep has %d proposals; expected none for a suspended slot", len(sweeps))
	}
	d.expectLineReply("EXISTS {b}other", ":0\r")
	d.expectLineReply("SETNX {a}seat free", ":0\r")
	d.partitionCount, d.allowsVerdicts = 3, true
	if reply := d.runTransaction(splitTransaction("SET {a}hold free NX; SET {b}x 1; SET {c}x 1")); strings.Count(reply, "OK") != 2 {
		t.Fatalf("a transaction across partitions got %q; expected it to find the hold", reply)
	}
	d.expectReplay(1, 0, 1, "PERSIST {a}seat; GET {a}seat", ":1\r\n$4\r\nsold")
	d.expectLineReply("GET {a}hold", "held")

	writeSuspension(rowformat.Row{StorageKey: row.StorageKey})
	d.expectLineReply("EXISTS {a}hold", ":0\r")
	d.expectLineReply("GET {a}seat", "sold")
}
