package datadir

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
		d := &Directory{Path: t.TempDir(), Options: Options{Logger: slog.New(slog.DiscardHandler), CheckRedundancy: func([]placement.PartitionID) error { return nil }}}
		d.records = map[placement.PartitionID][]replica.Record{0: make([]replica.Record, test.recordCount)}
		testutil.RequireNoError(t, d.CheckUnlocked(0))
		if test.isMarked {
			testutil.RequireNoError(t, d.MarkWrongRows(0))
		}
		testutil.RequireNoError(t, d.QuarantineWrongRows(0))
		if copies := d.listQuarantinedCopies(d.GetStoreDirectory(0)); len(copies) != test.expectedCopyCount {
			t.Errorf("%+v: the quarantined copies are %q", test, copies)
		}
	}
}
