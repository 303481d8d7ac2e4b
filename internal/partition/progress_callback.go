package partition

import (
	"context"
)

// This file lets the steps of a coordinator's job report progress to its Watchdog. The same steps also serve
// calls and admin requests, whose contexts have no callback.

type progressCallbackKey struct{}

// WithProgressCallback returns a context whose steps call recordProgress.
func WithProgressCallback(ctx context.Context, recordProgress func()) context.Context {
	return context.WithValue(ctx, progressCallbackKey{}, recordProgress)
}

// GetProgressCallback returns the callback of WithProgressCallback, or a function without effect.
func GetProgressCallback(ctx context.Context) func() {
	if recordProgress, isSet := ctx.Value(progressCallbackKey{}).(func()); isSet {
		return recordProgress
	}
	return func() {}
}
