package dataserver

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestChangesEndAtAFencedSlotOrARestore(t *testing.T) {
	followed := slotmap.Table{{First: 0, Last: 99, Owner: 0, Version: 1}, {First: 100, Last: slotmap.SlotCount - 1, Owner: 1, Version: 1}}
	fenced := followed.Merge(slotmap.Table{{First: 99, Last: 99, Owner: 2, Version: 2}})
	testutil.RequireNoError(t, checkFollowedSlots(followed, &slotmap.Ownership{Table: followed}))
	testutil.RequireNoError(t, checkFollowedSlots(followed, &slotmap.Ownership{Self: 1, Table: fenced}))
	testutil.RequireError(t, checkFollowedSlots(followed, &slotmap.Ownership{Table: fenced}), "slot 99 has moved")
	testutil.RequireError(t, checkFollowedSlots(followed, &slotmap.Ownership{Table: followed, RestorePhase: 1}), "a restore")
}
