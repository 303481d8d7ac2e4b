package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/localcluster/clustertest"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// Each host is a loopback address, and the remote shell runs its command on this machine.
func TestFullSizeScriptPrintsEveryPhase(t *testing.T) {
	testutil.SkipIfShort(t)
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not on PATH")
	}
	directory, sites := t.TempDir(), []string{"east", "west", "north"}
	var hostLines strings.Builder
	for index, site := range sites {
		fmt.Fprintf(&hostLines, "127.0.0.%d %s 1\r\n127.0.0.1 %[2]s 0\r\n", index+2, site)
	}
	content, err := os.ReadFile("../../workloads/booking.json")
	testutil.RequireNoError(t, err)
	var workload map[string]any
	testutil.RequireNoError(t, json.Unmarshal(content, &workload))
	workload["sites"], workload["site_weights"], workload["rtt_ms"] = sites, []int{1, 1, 1}, [][]int{{0, 10, 10}, {10, 0, 10}, {10, 10, 0}}
	content, err = json.Marshal(workload)
	testutil.RequireNoError(t, err)
	hostsPath, workloadPath := filepath.Join(directory, "hosts.txt"), filepath.Join(directory, "workload.json")
	testutil.RequireNoError(t, os.WriteFile(hostsPath, []byte(hostLines.String()), 0o600))
	testutil.RequireNoError(t, os.WriteFile(workloadPath, content, 0o600))

	command := exec.Command("../../scripts/full_size.py", "run", hostsPath, filepath.Join(directory, "cluster"), filepath.Join(directory, "results"),
		`--remote-shell=sh -c 'eval "$1"'`, fmt.Sprint("--base-port=", clustertest.ReservePorts(t, 4)), "--cache-mib=64",
		"--workload="+workloadPath, "--keys=2000", "--setup-s=8", "--case=small 6 1 --scale 0.001")
	command.Env = append(os.Environ(), "ONETRIP="+clustertest.BuildExecutable(t))
	output, err := command.CombinedOutput()
	if err != nil || strings.Contains(string(output), "not measured") || !regexp.MustCompile(`(?s)\| Checks \| passed \|.*\| Commit \| \d+\.\d; `).Match(output) {
		t.Fatalf("full_size.py returned %v; expected passed checks and a figure in each row of:\n%s", err, output)
	}
	if remaining, _ := filepath.Glob(filepath.Join(directory, "cluster", "*")); len(remaining) > 0 {
		t.Errorf("the directories %v remain", remaining)
	}
}
