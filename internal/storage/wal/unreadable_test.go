package wal

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestTransientReadErrorAtEveryStepIsUnreadableAndLosesNothing(t *testing.T) {
	original, _, expected := buildRecycledLog(t)
	failureCount := 0
	for failingStep, isInjected := int64(1), true; isInjected; failingStep++ {
		disk := original.Clone(100)
		var step atomic.Int64
		disk.FailReads(func(errorfs.Op) bool { return step.Add(1) == failingStep })
		if l, records, err := openLog(testDirectory, buildOptions(disk)); err == nil {
			requireRecords(t, records, expected)
			testutil.RequireNoError(t, l.Close())
		} else if failureCount++; !errors.Is(err, diskfile.ErrUnreadable) {
			t.Errorf("read %d: the error is %v, expected ErrUnreadable", failingStep, err)
		}
		isInjected = step.Load() >= failingStep
		_, records := requireLog(t, disk.Clone(100))
		requireRecords(t, records, expected)
	}
	if failureCount == 0 {
		t.Error("no failed read made Open fail")
	}
}
