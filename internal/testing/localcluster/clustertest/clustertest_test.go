package clustertest

import (
	"errors"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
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

func TestLockBlockRefusesBlockWithPortInUse(t *testing.T) {
	// The reservation holds the real lock, so the probed block begins at its first usable port.
	basePort := ReservePorts(t, 1)
	listener, err := listenOnPort(basePort + portsPerBlock - 2)
	testutil.RequireNoError(t, err)
	defer func() { _ = listener.Close() }()
	if lock, err := lockBlock(basePort); !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("lockBlock returned %v, %v; expected %v", lock, err, syscall.EADDRINUSE)
	}
}

func TestBuildExecutableRuns(t *testing.T) {
	output, err := exec.Command(BuildExecutable(t), "fault", "--help").CombinedOutput()
	if err != nil || !strings.Contains(string(output), "skew-clock") {
		t.Fatalf("'onetrip fault --help' returned %v:\n%s", err, output)
	}
}
