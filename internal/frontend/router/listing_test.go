package router

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/operation"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// answerCut requires that the only new submission is a listing without claims, which reads a cut.
func (s *slotScript) answerCut(line string) {
	s.t.Helper()
	if s.runDeferredSteps(); len(s.submissions) != 1 || len(s.submissions[0].operation.Claims) > 0 {
		s.t.Fatalf("%s has the submissions %+v; expected one without claims", line, s.submissions)
	}
	s.submissions[0].done(operation.NewExecutedReply([]byte("+cut\r\n")))
	s.expectReply(line, "+cut")
	s.expectIdle()
}

func (s *slotScript) clearTable() { s.table = nil }

func TestListingThatPrecedesTheMembershipReadsACut(t *testing.T) {
	for _, line := range []string{"DBSIZE", "KEYS *"} {
		s := newSlotScript(t)
		table := s.table
		s.clearTable()
		s.submitLines(line)
		s.expectSent()
		s.mergeTable(table)
		s.advanceHolds()
		s.answerCut(line)
	}
}

func TestListingOfOnePartitionReadsACutOnceASlotHasMoved(t *testing.T) {
	for _, line := range []string{"DBSIZE", "KEYS *"} {
		s := newSlotScript(t)
		s.clearTable()
		s.mergeTable(slotmap.DivideEvenly([]placement.PartitionID{1}))
		s.submitLines(line)
		s.expectSent("1:")
		s.refuseAsMoved(0)
		s.answerCut(line)
	}
}

// Each part lacks slots, so a cut of its own would not help.
func TestPartOfAListingNeedsNoCut(t *testing.T) {
	listing, err := command.Compile(commandtest.SplitArguments("DBSIZE"), command.Options{})
	testutil.RequireNoError(t, err)
	halves, _, err := command.SplitRead(listing, slotmap.DivideEvenly([]placement.PartitionID{0, 1}))
	testutil.RequireNoError(t, err)
	quarters, _, err := command.SplitRead(halves[0], slotmap.DivideEvenly([]placement.PartitionID{0, 1, 2, 3}))
	testutil.RequireNoError(t, err)
	if isWholeCut, isPartCut := needsCut(&listing, halves), needsCut(&halves[0], quarters); !isWholeCut || isPartCut || len(quarters) != 2 {
		t.Errorf("needsCut is %t for the listing, and %t for %d parts of its half; expected true, and false for 2", isWholeCut, isPartCut, len(quarters))
	}
}
