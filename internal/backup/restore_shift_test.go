package backup

import (
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/backup/rowstream"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestStateTimeOfASalvage(t *testing.T) {
	for name, test := range map[string]struct {
		version                         int
		clock, start, horizon, expected int64
	}{
		"wall clock ahead":            {backupVersion, 5000, 9000, 3000, 5000},
		"wall clock behind":           {backupVersion, 5000, 1000, 3000, 5000},
		"no time":                     {backupVersion, 0, 9000, 3000, 9000},
		"no time, wall clock behind":  {backupVersion, 0, 1000, 3000, 3000},
		"earlier release with a fill": {datedSalvageVersion - 1, 5000, 9000, 3000, 9000},
	} {
		b := &storedBackup{Manifest: &Manifest{Version: test.version, IsSalvage: true, StartTime: time.UnixMilli(test.start)}}
		b.countRow(0, new(part), rowformat.Row{StorageKey: []byte{rowformat.RowHorizon, 0, 0}, Value: rowformat.EncodeHorizon(rowformat.Horizon{CreatedAt: order.Milliseconds(test.horizon)})})
		listed := backupFile{part: part{Header: rowstream.Header{ClockMilliseconds: test.clock}}}
		if actual := b.getStateMilliseconds(listed); actual != test.expected {
			t.Errorf("%s: the state's time is %d ms, expected %d", name, actual, test.expected)
		}
	}
}

func TestFillFromDatesItsStreamByTheEndOfTheChanges(t *testing.T) {
	earlier := createEmptyBackup(t)
	earlier.Until = time.UnixMilli(9000)
	if header := copyHeader(t, earlier, rowstream.SlotRange{LastSlot: 99}); header.ClockMilliseconds != 9000 {
		t.Errorf("the header is %+v; expected the time 9000", header)
	}
}

func TestRestoreLimitsHorizonToTheUpperEnd(t *testing.T) {
	r := &restoreRun{job: &job{StartTime: time.UnixMilli(100_000), Uncertainty: 70 * time.Second}}
	for createdAt, expected := range map[order.Milliseconds]order.Milliseconds{150_000: 150_000, 200_000: 170_000} {
		horizon := rowformat.Horizon{CreatedAt: createdAt, LastExpiry: rowformat.LastExpiry{CreatedAt: createdAt, Retention: 3000}}
		row := r.limitHorizon(rowformat.Row{StorageKey: []byte{rowformat.RowHorizon, 0, 0}, Value: rowformat.EncodeHorizon(horizon)})
		if actual := rowformat.DecodeHorizon(row.Value).CreatedAt; actual != expected {
			t.Errorf("the horizon %d becomes %d, expected %d", createdAt, actual, expected)
		}
	}
}
