package partition

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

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
