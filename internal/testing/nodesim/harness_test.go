//go:build linux

package nodesim

import (
	"cmp"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "first seed of each scenario")
	seedCount    = flag.Uint64("seed-count", 1, "number of seeds of each scenario")
	seedTimeout  = flag.Duration("seed-timeout", 5*time.Minute, "real time after which a simulation fails with the stacks of its goroutines")
	isInProcess  = flag.Bool("in-process", false, "run the one selected simulation in this process, as for a debugger or a profile")
	hasRealTimer = flag.Bool("real-timer", false, "with -in-process, wake a goroutine outside the simulation by real time, which must not change the result")
)

// siteCount is that of the booking workload, which has the delays of ring7.
const siteCount = 7

// defaultScale gives 300 writes and 800 reads a second.
const defaultScale = 0.002

// newBookingLoad returns the booking workload with sales and holds that are short enough to end within it.
func newBookingLoad(t *testing.T, duration time.Duration) *workload.Workload {
	load, err := workload.Load("../../../workloads/booking.json")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, load.Scale(defaultScale))
	load.KeyCount, load.DurationSeconds = 2000, duration.Seconds()
	load.Booking.SaleSeconds, load.Booking.HoldSeconds = 5, 2
	testutil.RequireNoError(t, load.Validate())
	return load
}

// keepFirstSites makes a cluster cheaper to simulate.
func keepFirstSites(load *workload.Workload, count int) *workload.Workload {
	sites := load.Topology
	sites.Sites, sites.RoundTrips = sites.Sites[:count], sites.RoundTrips[:count]
	for site := range count {
		sites.RoundTrips[site] = sites.RoundTrips[site][:count]
	}
	sites.Weights = slices.Repeat([]float64{1 / float64(count)}, count)
	load.Hot.SiteWeights = sites.Weights
	return load
}

// addSurge multiplies the rates of load by factor from start to end.
func addSurge(load *workload.Workload, factor float64, start, end time.Duration) *workload.Workload {
	load.Faults = append(load.Faults, workload.Fault{Kind: workload.KindChangeLoad, Factor: factor, AtSeconds: start.Seconds(), ForSeconds: new((end - start).Seconds())})
	return load
}

// forEachSeed runs body in simulated time, in a process of its own for each seed.
// A test that calls it from subtests calls t.Parallel itself, or no other test runs beside it.
func forEachSeed(t *testing.T, body func(t *testing.T, seed uint64)) {
	t.Parallel()
	testName := t.Name()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			if *isInProcess {
				if *hasRealTimer {
					go runRealTimer(t.Context())
				}
				synctest.Test(t, func(t *testing.T) {
					go collectGarbage(t.Context())
					body(t, seed)
				})
				return
			}
			t.Parallel()
			runChildProcess(t, testName, seed)
		})
	}
}

// runChildProcess runs one seed of a test, and returns its output. One thread is fastest, and keeps the order of goroutines.
func runChildProcess(t *testing.T, testName string, seed uint64, arguments ...string) string {
	directory := filepath.Join(os.TempDir(), "nodesim-"+rand.Text()) // Unlike that of t.TempDir, its length is constant.
	testutil.RequireNoError(t, os.Mkdir(directory, 0o700))
	defer func() { _ = os.RemoveAll(directory) }()
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.timeout="+seedTimeout.String(), "-test.run=^"+testName+"$", "-in-process", fmt.Sprint("-seed=", seed))
	child.Args = append(child.Args, arguments...)
	// The child's temporary names follow from its seed. One that another process has taken would cost it another random number.
	child.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOTMPDIR="+directory, "TMPDIR="+directory)
	output, err := child.CombinedOutput()
	if err != nil || !strings.Contains(string(output), "--- PASS: "+testName) {
		t.Errorf("the simulation ended with error %v; repeat it with: make simulation SIMULATION_FLAGS='-run %s -seed %d'", err, testName, seed)
	}
	if t.Logf("%s", output); strings.Contains(string(output), ": known issue, ") {
		t.Skip("known issue") // A skip inside a bubble leaves its test passing.
	}
	return string(output)
}

// runRealTimer behaves as the runtime's background goroutines do, but often enough to show their effect in every run.
func runRealTimer(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(100 * time.Microsecond)
	}
}

// collectGarbage replaces the concurrent collector, which would reorder goroutines by real time.
func collectGarbage(ctx context.Context) {
	for timer.SleepFor(ctx, time.Second) == nil {
		synctest.Wait()
		runtime.GC()
	}
}

// runScenario checks what must hold in every scenario.
func runScenario(t *testing.T, scenario Scenario) checkedResult {
	result := runWithoutReplyLimit(t, scenario)
	result.requireTimelyReplies()
	return result
}

func runWithoutReplyLimit(t *testing.T, scenario Scenario) checkedResult {
	scenario.Log = io.MultiWriter(t.Output(), cmp.Or(scenario.Log, io.Discard))
	result, err := Run(context.Background(), scenario)
	t.Cleanup(func() { time.Sleep(time.Hour) }) // A bubble must not end before its last timeouts.
	checked := checkedResult{t, result}
	if result != nil {
		checked.logSummary()
	}
	testutil.RequireNoError(t, err)
	checked.requireRightAnswers()
	return checked
}
