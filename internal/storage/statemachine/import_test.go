package statemachine

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
)

func TestHasImportedIgnoresStepAbovePosition(t *testing.T) {
	d, _ := newHookedDriver(t, smallLimits)
	step := command.SlotMigrationStep{Slots: slotmap.Table{{First: 3, Last: 5, Version: 2}}, Attempt: 1}
	d.executeOperation(command.CompileSlotMigrationStep(step, nil))
	firstPosition := d.position
	step.Sequence, step.Result = 1, command.SlotImported
	d.executeOperation(command.CompileSlotMigrationStep(step, nil))
	requireImportAtLastStep := func() {
		t.Helper()
		if atFirst, atLast := d.HasImported(step.Slots[0], firstPosition), d.HasImported(step.Slots[0], d.position); atFirst || !atLast {
			t.Fatalf("HasImported is %t at the first step and %t at the last, expected false and true", atFirst, atLast)
		}
	}
	requireImportAtLastStep()
	d.Checkpoint(firstPosition, nil)
	requireImportAtLastStep()
	d.waitUntilApplied()
	requireImportAtLastStep()
}
