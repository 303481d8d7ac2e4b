package router

import (
	"fmt"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// checkRestartBesideThirdPartition loses the pieces of two transactions in partition 1, and returns their other pieces in
// returnOrder, which has indexes of slotScript.sent. It returns an error if the first transaction is refused.
func checkRestartBesideThirdPartition(t *testing.T, returnOrder ...int) error {
	const firstLine = "MSET b 1 c 1"
	s := newPartitionedSlotScript(t, 3)
	s.submitLines(firstLine, "MSET c 2 a 2")
	s.expectSent("[0:b=1]", "[1:c=1]", "[1:c=2]", "[2:a=2]")
	s.loseFlow(1)
	for _, index := range returnOrder {
		s.returnSent(index)
		s.runDeferredSteps()
	}
	s.runTick()
	if s.expectReply(firstLine, ""); s.replies[firstLine] != "" {
		return fmt.Errorf("%s has the reply %q; expected a restart", firstLine, s.replies[firstLine])
	}
	s.expectSent("[0:b=1]", "[1:c=1]", "[1:c=2]", "[2:a=2]")
	return nil
}

func TestTransactionRestartsIfItsSuccessorIsReturnedFirst(t *testing.T) {
	testutil.RequireNoError(t, checkRestartBesideThirdPartition(t, 3, 0))
}

func TestTransactionRestartsIfItsSuccessorIsReturnedLater(t *testing.T) {
	knownissue.ExpectFailure(t, func() error { return checkRestartBesideThirdPartition(t, 0, 3) })
}
