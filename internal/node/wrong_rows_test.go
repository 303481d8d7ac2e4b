package node

import (
	"log/slog"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/placement"
	"github.com/vurelia/onetrip/internal/consensus/replica"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestMarkedStoreOpensOnlyWithItsLog(t *testing.T) {
	for _, test := range []struct {
		isMarked                       bool
		recordCount, expectedCopyCount int
	}{{false, 0, 0}, {true, 1, 0}, {true, 0, 1}} {
		s := &storage{directory: t.TempDir(), logger: slog.New(slog.DiscardHandler), checkRedundancy: func([]placement.PartitionID) error { return nil }}
		s.records = map[placement.PartitionID][]replica.Record{0: make([]replica.Record, test.recordCount)}
		testutil.RequireNoError(t, s.checkUnlocked(0))
		if test.isMarked {
			testutil.RequireNoError(t, s.markWrongRows(0))
		}
		testutil.RequireNoError(t, s.quarantineWrongRows(0))
		if copies := s.listQuarantinedCopies(s.getStoreDirectory(0)); len(copies) != test.expectedCopyCount {
			t.Errorf("%+v: the quarantined copies are %q", test, copies)
		}
	}
}
