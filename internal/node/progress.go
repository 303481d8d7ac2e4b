package node

import (
	"context"

	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file lets the steps of a coordinator's job report progress to its partition.Watchdog. The same steps also serve
// calls and admin requests, whose contexts have no callback.

type progressCallbackKey struct{}

func withProgressCallback(ctx context.Context, recordProgress func()) context.Context {
	return context.WithValue(ctx, progressCallbackKey{}, recordProgress)
}

// getProgressCallback returns the callback of withProgressCallback, or a function without effect.
func getProgressCallback(ctx context.Context) func() {
	if recordProgress, isSet := ctx.Value(progressCallbackKey{}).(func()); isSet {
		return recordProgress
	}
	return func() {}
}

// watchScans returns a scanner of rows that reports each row as progress.
func watchScans(ctx context.Context, rows rowformat.RowScanner) rowformat.RowScanner {
	recordProgress := getProgressCallback(ctx)
	return rowformat.ScanFunc(func(from, to []byte, visit func(storageKey, value []byte) bool) {
		rows.Scan(from, to, func(storageKey, value []byte) bool {
			recordProgress()
			return visit(storageKey, value)
		})
	})
}
