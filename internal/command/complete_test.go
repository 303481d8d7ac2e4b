package command_test

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
)

// A cluster can be lost at any step of a slot migration. Slots 0 to 9 move from partition 0 to partition 1.
func TestSalvageFindsSlotsAtEveryStepOfSlotMigration(t *testing.T) {
	original := slotmap.Table{{Last: 19, Version: 1}}
	batch := slotmap.Table{{Last: 9, Owner: 1, Version: 2}}
	source, destination := newDatabase(t), newDatabase(t)
	fenced := &slotmap.Ownership{Table: original.Merge(batch), Departing: batch}
	checkSlots := func(step string, expected slotmap.Table) {
		t.Helper()
		actual := command.SelectCompleteSlots(source.state, fenced).Merge(command.SelectCompleteSlots(destination.state, &slotmap.Ownership{Self: 1}))
		if !slices.Equal(actual, expected) {
			t.Errorf("after %s the complete slots are %v; expected %v", step, actual, expected)
		}
	}
	destination.proposeOperation(command.CompileSlotMigrationStep(command.SlotMigrationStep{Slots: batch, Attempt: 1}, nil))
	checkSlots("the fence", original)
	destination.proposeOperation(command.CompileSlotMigrationStep(command.SlotMigrationStep{Slots: batch, Attempt: 1, Sequence: 1, Result: command.SlotImported}, nil))
	checkSlots("the import", fenced.Table)
	source.proposeOperation(command.CompileSlotMigrationStep(command.SlotMigrationStep{Slots: batch, Attempt: 2}, nil))
	checkSlots("the start of the deletion", fenced.Table)
	destination = newDatabase(t)
	checkSlots("the loss of the destination", slotmap.Table{{First: 10, Last: 19, Version: 1}})
}
