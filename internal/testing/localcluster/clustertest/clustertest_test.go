package clustertest

import (
	"errors"
	"net"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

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

func TestWaitForFreeBlockWaitsUntilReleaseOrTimeout(t *testing.T) {
	const blockCount, releasedBlock = 10, 7
	for releaseDelay, expectedErr := range map[time.Duration]error{time.Minute: nil, 2 * reservationTimeout: syscall.EADDRINUSE} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			block, _, err := waitForFreeBlock(blockCount, func(block int) (net.Listener, error) {
				if block != releasedBlock || time.Since(startTime) < releaseDelay {
					return nil, syscall.EADDRINUSE
				}
				return new(net.TCPListener), nil
			})
			if !errors.Is(err, expectedErr) || err == nil && block != releasedBlock {
				t.Errorf("with releaseDelay %v the result is block %d, %v; expected block %d, %v", releaseDelay, block, err, releasedBlock, expectedErr)
			}
		})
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
