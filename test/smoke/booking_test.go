package smoke

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/bench"
	"github.com/vurelia/onetrip/internal/testing/localcluster"
	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

const bookingWorkloadPath = "../../workloads/booking.json"

func writeCrashWorkload(t *testing.T) (path string) {
	content, err := os.ReadFile(bookingWorkloadPath)
	testutil.RequireNoError(t, err)
	withCrash := strings.Replace(string(content), `"faults": []`, `"faults": [{"at_s": 3, "kind": "kill_site", "targets": ["tokyo"], "for_s": 4}]`, 1)
	path = filepath.Join(t.TempDir(), "crash.json")
	testutil.RequireNoError(t, os.WriteFile(path, []byte(withCrash), 0o600))
	return path
}

func TestBookingFlowSurvivesSiteCrash(t *testing.T) {
	workloadPath, executable := writeCrashWorkload(t), clustertest.BuildExecutable(t)
	load, err := workload.Load(workloadPath)
	testutil.RequireNoError(t, err)
	cluster := clustertest.Start(t, localcluster.Options{Executable: executable, Topology: load.Topology})
	firstProcessID, _ := cluster.GetProcessID(0)

	// The benchmark checks every answer, and exits with 0 only if all checks were conclusive and passed.
	command := exec.CommandContext(t.Context(), executable, "bench", "--cluster", filepath.Join(cluster.GetDataDirectory(), "cluster.json"),
		"--workload", workloadPath, "--scale", "0.002", "--keys", "10000", "--preload", "--duration", "12s", "--json")
	command.Stderr = t.Output()
	output, err := command.Output()
	if err != nil {
		t.Fatalf("the benchmark failed: %v\n%s", err, output)
	}
	if processID, isRunning := cluster.GetProcessID(0); !isRunning || processID == firstProcessID {
		t.Errorf("tokyo has the process %d, and isRunning is %t; expected a new process", processID, isRunning)
	}
	var report struct{ Timeline []bench.TimelineEntry }
	testutil.RequireNoError(t, json.Unmarshal(output, &report))
	for _, entry := range report.Timeline[3:12] {
		// Only the crashed site's clients, a seventh of all, should fail.
		if answerCount := entry.WriteCount + entry.ReadCount; entry.WriteCount == 0 || entry.FailureCount > answerCount/3 {
			t.Errorf("second %d has %d writes, %d reads and %d failures", entry.Second, entry.WriteCount, entry.ReadCount, entry.FailureCount)
		}
	}
}
