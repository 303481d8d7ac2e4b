package clustertest

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"testing"
)

// Blocks of ports lie below the ephemeral range, so outgoing connections never take one of their ports.
const (
	defaultPortRange = "12000-31999"
	portsPerBlock    = 200
	// portRangeVariable names the environment variable that replaces defaultPortRange.
	portRangeVariable = "ONETRIP_TEST_PORTS"
)

// ReservePorts returns the first of portCount consecutive free loopback ports. No other call, in this
// or another process, returns them before the test ends: a listener on the block's first port is the lock.
// The rest of the block is free too, so a cluster can add nodes.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	if portCount >= portsPerBlock {
		t.Fatalf("portCount is %d; the limit is %d", portCount, portsPerBlock-1)
	}
	var firstPort, lastPort int
	portRange := cmp.Or(os.Getenv(portRangeVariable), defaultPortRange)
	if _, err := fmt.Sscanf(portRange, "%d-%d", &firstPort, &lastPort); err != nil || lastPort-firstPort+1 < portsPerBlock {
		t.Fatalf("%s is %q, expected FIRST-LAST with at least %d ports", portRangeVariable, portRange, portsPerBlock)
	}
	blockCount := (lastPort - firstPort + 1) / portsPerBlock
	var lastErr error
	for _, block := range rand.Perm(blockCount) {
		lockPort := firstPort + block*portsPerBlock
		lock, err := lockBlock(lockPort)
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
			return lockPort + 1
		}
		lastErr = err
	}
	t.Fatalf("none of %d port blocks is free: %v", blockCount, lastErr)
	return 0
}

// lockBlock listens on lockPort and checks that the other ports of its block are free.
func lockBlock(lockPort int) (net.Listener, error) {
	lock, err := listenOnPort(lockPort)
	if err != nil {
		return nil, err
	}
	for offset := range portsPerBlock - 1 {
		listener, err := listenOnPort(lockPort + 1 + offset)
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return nil, errors.Join(err, lock.Close())
		}
	}
	return lock, nil
}

func listenOnPort(port int) (net.Listener, error) {
	return net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
}
