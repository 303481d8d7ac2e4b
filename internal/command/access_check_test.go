package command_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// areOrdered reports whether every replica executes a and b in the order of their positions, by a common key or by rule 20.
func areOrdered(a, b command.Operation) bool {
	coversSlot := func(wide, other command.Operation) bool {
		return slices.ContainsFunc(command.ListSlots(other.Payload), func(slot uint16) bool { return slices.Contains(wide.Keys, order.GetSlotKey(slot)) })
	}
	return order.HasCommonKey(a.Keys, b.Keys) || coversSlot(a, b) || coversSlot(b, a)
}

// compilePageWrites returns each kind of proposal that writes the last page in d, and no other row.
func compilePageWrites(t *testing.T, d *database) map[string]command.Operation {
	rows := d.listRows()
	page := rows[len(rows)-1]
	if page.StorageKey[0] != rowformat.RowPage {
		t.Fatalf("the last row is %q, expected a page", page.StorageKey)
	}
	step := command.SlotMigrationStep{Slots: slotmap.Table{{First: page.GetSlot(), Last: page.GetSlot(), Version: 2}}, Attempt: 1}
	restored, err := command.CompileRows([]rowformat.Row{page}, command.RowOptions{Mode: command.RowModeInsert})
	testutil.RequireNoError(t, err)
	return map[string]command.Operation{
		"copy":    command.CompileSlotMigrationStep(step, []rowformat.Row{page}),
		"purge":   command.CompileSlotMigrationStep(step, []rowformat.Row{{StorageKey: page.StorageKey}}),
		"restore": restored,
	}
}

func TestPageWritesAreOrderedWithCommandsAndSweepsOfTheirCollection(t *testing.T) {
	d := newDatabase(t)
	d.runPagedScript("ZADD {e}a PAIRS\nZREMRANGEBYRANK {e}a 10 999\nRENAME {e}a {e}b") // The pages keep the hash of the first name.
	for name, pageWrite := range compilePageWrites(t, d) {
		if !areOrdered(pageWrite, compileLine(t, "ZADD {e}b 1 member")) {
			t.Errorf("%s: a client's write may overtake the page", name)
		}
		if !areOrdered(pageWrite, d.collectPageSweeps()[0]) {
			t.Errorf("%s: the sweep may overtake the page", name)
		}
		if areOrdered(pageWrite, compileLine(t, "SET {other}a 1")) {
			t.Errorf("%s: a write in another slot waits for the page", name)
		}
	}
}

func TestAccessCheckFindsEachMissingDeclaration(t *testing.T) {
	command.EnableAccessCheck()
	d := newDatabase(t)
	d.runPagedScript("ZADD {e}a PAIRS\nZREMRANGEBYRANK {e}a 10 999")
	operations := compilePageWrites(t, d)
	operations["sweep"] = d.collectPageSweeps()[0]
	for _, line := range []string{"GET {e}x", "ZADD {e}a 1 member", "RENAME {e}a {e}b", "ONCE token INCR {e}x", "RESOLVE {e}x token 0"} {
		operations[line] = compileLine(t, line)
	}
	for name, operation := range operations {
		payload, _ := command.AddTimeBounds(formats.MaxCluster, d.getInterval(), operation.Payload)
		executeWithKeys := func(declared []order.KeyHash) error {
			_, _, err := command.Execute(d.state.Clone(), order.Position{Epoch: 100}, declared, payload, true)
			return err
		}
		testutil.RequireNoError(t, executeWithKeys(operation.Keys))
		// The hash of a page's own storage key orders nothing but other writes of that row.
		omitted := order.SelectSlotKeys(operation.Keys)
		if len(omitted) == 0 {
			omitted = operation.Keys
		}
		for _, key := range omitted {
			declared := slices.DeleteFunc(slices.Clone(operation.Keys), func(other order.KeyHash) bool { return other == key })
			if err := executeWithKeys(declared); !errors.Is(err, command.ErrUndeclaredAccess) {
				t.Errorf("%s without the key %#x: error %v, expected %v", name, key, err, command.ErrUndeclaredAccess)
			}
		}
	}
}
