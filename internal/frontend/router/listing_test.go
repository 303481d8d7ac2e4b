package router

import (
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/platform/formats"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// answerCut requires that the only new submission is a listing without claims, which reads a cut.
func (s *slotScript) answerCut(line string) {
	s.t.Helper()
	if s.runDeferredSteps(); len(s.submissions) != 1 || len(s.submissions[0].operation.Claims) > 0 {
		s.t.Fatalf("%s has the submissions %+v; expected one without claims", line, s.submissions)
	}
	s.submissions[0].done(NewExecutedReply([]byte("+cut\r\n")))
	s.expectReply(line, "+cut")
	s.expectIdle()
}

func (s *slotScript) clearTable() { s.table, s.owners = nil, listOwners(nil) }

func TestListingThatPrecedesTheMembershipReadsACut(t *testing.T) {
	for _, line := range []string{"DBSIZE", "KEYS *"} {
		testutil.SetClusterVersion(t, 0)
		s := newSlotScript(t)
		table := s.table
		s.clearTable()
		s.submitLines(line)
		s.mergeTable(table)
		s.advanceHolds()
		s.expectSent()
		testutil.SetClusterVersion(t, formats.MaxCluster)
		s.expireHolds()
		s.answerCut(line)
	}
}

func TestListingThatPrecedesTheMembershipIsDividedUnderClusterVersion1(t *testing.T) {
	testutil.SetClusterVersion(t, 0)
	s := newSlotScript(t)
	s.submitLines("DBSIZE")
	s.expectSent()
	testutil.SetClusterVersion(t, 1)
	s.expireHolds()
	s.expectSent("0:", "1:")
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
func TestPartOfAListingIsDividedAgainAfterTheFinalization(t *testing.T) {
	testutil.SetClusterVersion(t, 1)
	s := newSlotScript(t)
	s.submitLines("DBSIZE")
	s.expectSent("0:", "1:")
	testutil.SetClusterVersion(t, formats.MaxCluster)
	s.refuseAsMoved(1)
	s.expectSent("1:", "0:")
}
