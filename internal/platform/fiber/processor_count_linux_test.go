package fiber

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const resizedChildVariable = "ONETRIP_TEST_RESIZED_CHILD"

// setProcessAffinity returns once every listed thread has the affinity allowed. A thread that starts during a pass
// can inherit the previous one. The main thread is last, since readProcessorLimits takes its affinity for that of all.
func setProcessAffinity(t *testing.T, allowed *unix.CPUSet) {
	for hasChanged := true; hasChanged; {
		threads, err := os.ReadDir("/proc/self/task")
		testutil.RequireNoError(t, err)
		hasChanged = false
		for _, thread := range threads {
			var current unix.CPUSet
			id, _ := strconv.Atoi(thread.Name())
			if testutil.RequireNoError(t, unix.SchedGetaffinity(id, &current)); current != *allowed && id != os.Getpid() {
				testutil.RequireNoError(t, unix.SchedSetaffinity(id, allowed))
				hasChanged = true
			}
		}
	}
	testutil.RequireNoError(t, unix.SchedSetaffinity(os.Getpid(), allowed))
}

// printProcessorCounts prints GOMAXPROCS before and after it restricts the process to one CPU.
func printProcessorCounts(t *testing.T) {
	runtime.SetDefaultGOMAXPROCS() // Package testing has turned off the automatic updates.
	getScheduler()
	initialCount := runtime.GOMAXPROCS(0)
	var allowed unix.CPUSet
	testutil.RequireNoError(t, unix.SchedGetaffinity(0, &allowed))
	for index := 0; allowed.Count() > 1; index++ {
		allowed.Clear(index)
	}
	for attempt := 0; attempt < 100 && runtime.GOMAXPROCS(0) != 2; attempt++ { // The scheduler reads the limits once a second.
		setProcessAffinity(t, &allowed)
		time.Sleep(100 * time.Millisecond)
	}
	fmt.Println(initialCount, runtime.GOMAXPROCS(0))
}

func TestProcessorCountFollowsResize(t *testing.T) {
	if os.Getenv(resizedChildVariable) != "" {
		printProcessorCounts(t)
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), resizedChildVariable+"=1", "GOMAXPROCS=")
	output, err := child.Output()
	testutil.RequireNoError(t, err)
	var initialCount, finalCount int
	_, err = fmt.Sscan(string(output), &initialCount, &finalCount)
	testutil.RequireNoError(t, err)
	if initialCount <= 2 {
		t.Skip("the process had only one CPU before the restriction")
	}
	if finalCount >= initialCount {
		t.Errorf("GOMAXPROCS is %d after a restriction to one CPU, expected less than %d", finalCount, initialCount)
	}
}
