package changelog

import (
	"io"
	"math"
	"os"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestReplayKeepsMaximumDeadlineAfterAcceptedStepAhead(t *testing.T) {
	t.Parallel()
	base, batch, slot := newBase(1), newBatch(0, 0, 1000), slotmap.GetSlot([]byte("a"))
	batch.UnixOffset = time.Hour
	path, err := writeLog(t, base, 0, batch)
	testutil.RequireNoError(t, err)
	log := openLog(t, path, base)
	positions, _, err := log.FindState(getTime(500))
	testutil.RequireNoError(t, err)
	spillFile, err := os.CreateTemp(t.TempDir(), "")
	testutil.RequireNoError(t, err)
	defer func() { _ = spillFile.Close() }()
	slots := rowstream.SlotRange{FirstSlot: slot, LastSlot: slot}
	replay, err := log.PrepareReplay(t.Context(), positions, []rowstream.SlotRange{slots}, spillFile, io.Discard)
	testutil.RequireNoError(t, err)
	stored := rowformat.Record{HasValue: true, Deadline: math.MaxInt64, HasAbsoluteDeadline: true}
	var replayed rowformat.Record
	testutil.RequireNoError(t, replay.ScanRows(slots, func(visit func(rowformat.Row) error) error {
		return visit(rowformat.Row{StorageKey: rowformat.AppendRecordKey(nil, []byte("a"), order.HashKey([]byte("a"))), Value: stored.AppendTo(nil)})
	}, func(row rowformat.Row) error { return replayed.DecodeRecord(row.Value) }))
	if replayed.Deadline != stored.Deadline || replayed.UnixOffset != 0 || !replayed.HasAbsoluteDeadline {
		t.Errorf("the replayed record is %+v; expected the absolute deadline %d", replayed, stored.Deadline)
	}
}
