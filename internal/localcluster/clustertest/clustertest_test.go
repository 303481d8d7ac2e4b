package clustertest

import (
	"os/exec"
	"strings"
	"testing"
)

func TestReservePortsReturnsDisjointRanges(t *testing.T) {
	isReserved := make(map[int]bool)
	for range 20 {
		basePort := ReservePorts(t, 5)
		for port := basePort; port < basePort+5; port++ {
			if isReserved[port] {
				t.Fatalf("port %d was reserved twice", port)
			}
			isReserved[port] = true
		}
	}
}

func TestBuildExecutableRuns(t *testing.T) {
	output, err := exec.Command(BuildExecutable(t), "fault", "--help").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "skew-clock") {
		t.Fatalf("'onetrip fault --help' returned %v:\n%s", err, output)
	}
}
