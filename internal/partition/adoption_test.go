package partition

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/platform/diskfile/disktest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestDestinationAdoptsImportedSlotsWithoutTheirSource(t *testing.T) {
	p := startReplicas(t, disktest.New(1), disktest.New(2), disktest.New(3))[1]
	applyStep := func(step command.SlotMigrationStep) {
		testutil.WaitUntil(t, "the step is applied", func() bool {
			replies := make(chan string, 1)
			p.Submit(operation.Session{Number: 1}, command.CompileSlotMigrationStep(step, nil), func(reply operation.Reply) { replies <- string(reply.Data) })
			return testutil.ReceiveValue(t, replies) == command.ReplyStepApplied
		})
	}
	imported, unfinished := slotmap.Table{{First: 100, Last: 199, Version: 3}}, slotmap.Table{{First: 200, Last: 299, Version: 3}}
	applyStep(command.SlotMigrationStep{Slots: unfinished, Attempt: 1})
	applyStep(command.SlotMigrationStep{Slots: imported, Attempt: 2})
	applyStep(command.SlotMigrationStep{Slots: imported, Attempt: 2, Sequence: 1, Result: command.SlotImported})
	getTable := func() slotmap.Table { return p.GetStatus().Configuration.Ownership.Table }
	testutil.WaitUntil(t, "the table has the imported slots", func() bool { return getTable().Includes(imported) })
	if run := getTable().FindRun(unfinished[0].First); run.Version == unfinished[0].Version {
		t.Errorf("the table has %+v, whose import is unfinished", run)
	}
}

func TestPendingAdoptionsShareOneSwitch(t *testing.T) {
	var p Partition
	current := slotmap.Ownership{Table: slotmap.DivideEvenly([]slotmap.PartitionID{0})}
	first, second := slotmap.Table{{First: 1, Last: 5, Owner: 1, Version: 2}}, slotmap.Table{{First: 9, Last: 9, Owner: 1, Version: 2}}
	requested := current
	p.addImportedSlots(&requested, first)
	requested = current // A later request replaces the first.
	if !p.addImportedSlots(&requested, second) || !requested.Table.Includes(first.Merge(second)) {
		t.Fatalf("the second request has the table %v, expected it to include %v and %v", requested.Table, first, second)
	}
	if p.addImportedSlots(&requested, first) {
		t.Error("the first caller requests another switch after the shared one")
	}
}
