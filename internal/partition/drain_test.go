package partition

import (
	"runtime"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOnlyTemporaryDrainExpires(t *testing.T) {
	driver := newUnstartedPartition(t)
	runOnLoop := func(call func() error) {
		result := make(chan error, 1)
		go func() { result <- call() }()
		for ; len(result) == 0; runtime.Gosched() {
			var batch inputs
			driver.inbox.swapInputs(&batch, maxCatchUpStepBytes, true)
			for _, queued := range batch.calls {
				queued()
			}
		}
		testutil.RequireNoError(t, <-result)
	}
	checkDraining := func(now time.Duration, expected bool) {
		t.Helper()
		driver.now.Monotonic = now
		if driver.expireDrain(); driver.isDraining.Load() != expected {
			t.Errorf("isDraining at %v is %t; expected %t", now, !expected, expected)
		}
	}
	runOnLoop(func() error { return driver.DrainFor(t.Context(), time.Minute) })
	checkDraining(time.Minute, true)
	checkDraining(2*time.Minute, false)
	runOnLoop(func() error { return driver.Drain(t.Context()) })
	runOnLoop(func() error { return driver.DrainFor(t.Context(), time.Minute) })
	checkDraining(time.Hour, true)
}
