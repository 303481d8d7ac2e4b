package migrator

import (
	"testing"

	"github.com/vurelia/onetrip/internal/partition"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

func TestEachScannedRowIsProgress(t *testing.T) {
	var progressCount, rowCount int
	rows := rowformat.ScanFunc(func(_, _ []byte, visit func(storageKey, value []byte) bool) {
		for rowCount = 1; visit(nil, nil); {
			rowCount++
		}
	})
	ctx := partition.WithProgressCallback(t.Context(), func() { progressCount++ })
	if watchScans(ctx, rows).Scan(nil, nil, func(_, _ []byte) bool { return rowCount < 3 }); progressCount != 3 {
		t.Errorf("progress was reported %d times for %d rows; expected 3", progressCount, rowCount)
	}
}
