package script

import (
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// limitCaseFiles maps files of cases to the limit that each of their scripts exceeds.
var limitCaseFiles = map[string]error{"step_limit": ErrStepLimit, "memory_limit": ErrMemoryLimit, "depth_limit": ErrDepthLimit}

// measureRun returns the result of source, its CPU time, and the bytes that it allocated on the Go heap.
func measureRun(t *testing.T, source string) (result string, cpuTime time.Duration, allocatedBytes uint64) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	start := testutil.GetCPUTime(t)
	result = runSource(NewRunner(), source, newInvocation())
	cpuTime = testutil.GetCPUTime(t) - start
	runtime.ReadMemStats(&after)
	return result, cpuTime, after.TotalAlloc - before.TotalAlloc
}

// An operation that is not charged in proportion to its work takes hundreds of times as long as the baseline.
func TestLimitsBoundTimeHeapAndStack(t *testing.T) {
	testutil.SkipIfShort(t)
	const maxTimeFactor, maxHeapFactor = 50, 12
	defer debug.SetMaxStack(debug.SetMaxStack(64 << 20))
	_, baseline, _ := measureRun(t, "local t = {} while true do t.a = type(t) end")
	for name, expected := range limitCaseFiles {
		for _, source := range readCases(t, name) {
			result, cpuTime, allocatedBytes := measureRun(t, source)
			if cpuTime > maxTimeFactor*baseline { // the first run includes the page faults of a growing heap
				_, cpuTime, _ = measureRun(t, source)
			}
			t.Logf("%4d ms %4d MiB %s", cpuTime.Milliseconds(), allocatedBytes>>20, source)
			if result != expected.Error() {
				t.Errorf("%s: result %.200q, expected %q", source, result, expected)
			}
			if cpuTime > maxTimeFactor*baseline || allocatedBytes > maxHeapFactor*uint64(testLimits.MemoryBytes) {
				t.Errorf("%s took %v and allocated %d bytes; the baseline is %v", source, cpuTime, allocatedBytes, baseline)
			}
		}
	}
}

func TestLimitsAreExact(t *testing.T) {
	runner := NewRunner()
	for _, name := range compatibleCaseFiles {
		for _, source := range readCases(t, name) {
			if _, err := CompileSource(source); err != nil {
				continue
			}
			reply, usage := runSource(runner, source, newInvocation()), runner.GetUsage()
			for expected, limit := range map[string]Usage{
				reply:                  usage,
				ErrStepLimit.Error():   {Steps: usage.Steps - 1, MemoryBytes: usage.MemoryBytes},
				ErrMemoryLimit.Error(): {Steps: usage.Steps, MemoryBytes: usage.MemoryBytes - 1},
			} {
				invocation := newInvocation()
				invocation.Limits.Steps, invocation.Limits.MemoryBytes = limit.Steps, limit.MemoryBytes
				if actual := runSource(runner, source, invocation); actual != expected {
					t.Errorf("%s with limit %+v: result %q, expected %q", source, limit, actual, expected)
				}
			}
		}
	}
}

func TestCompilerBoundsItsWork(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(16 << 20))
	const tooDeep, tooLong = "too many syntax levels", "instruction limit"
	for _, test := range []struct{ prefix, repeated, expected string }{
		{"return ", "(", tooDeep},
		{"return ", "{", tooDeep},
		{"return ", "not ", tooDeep},
		{"", "do ", tooDeep},
		{"return 1", " .. 1", tooDeep},
		{"return 1", "+1", tooDeep},
		{"return a", ".a", tooDeep},
		{"return a", "()", tooDeep},
		{"return 1", ",5e-324", tooLong},
		{"", "a = 1 + 1 ", tooLong},
	} {
		_, err := CompileSource(test.prefix + strings.Repeat(test.repeated, 80_000))
		testutil.RequireError(t, err, test.expected)
	}
	if reply := runSource(NewRunner(), "return #{"+strings.Repeat("1,", 80_000)+"}", newInvocation()); reply != ":80000\r\n" {
		t.Errorf("a constructor of 80000 elements has the length %q", reply)
	}
}
