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
	"time"
)

// Blocks of ports lie below the ephemeral range, so outgoing connections never take one of their ports.
const (
	defaultPortRange = "12000-31999"
	portsPerBlock    = 200
	// portRangeVariable names the environment variable that replaces defaultPortRange.
	portRangeVariable = "ONETRIP_TEST_PORTS"

	reservationTimeout      = 5 * time.Minute
	reservationPollInterval = 100 * time.Millisecond
)

// ReservePorts returns the first of portCount consecutive free loopback ports. No other call, in this
// or another process, returns them before the test ends: a listener on the block's first port is the lock.
// The rest of the block is free too, so a cluster can add nodes. If every block is in use, it waits for one.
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
	block, lock, err := waitForFreeBlock((lastPort-firstPort+1)/portsPerBlock, func(block int) (net.Listener, error) {
		return lockBlock(firstPort + block*portsPerBlock)
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = lock.Close() })
	return firstPort + block*portsPerBlock + 1
}

// waitForFreeBlock returns the first block below blockCount, in random order, for which tryLock succeeds.
// While every block is in use it polls, for at most reservationTimeout.
func waitForFreeBlock(blockCount int, tryLock func(block int) (net.Listener, error)) (block int, lock net.Listener, err error) {
	for deadline := time.Now().Add(reservationTimeout); time.Now().Before(deadline); time.Sleep(reservationPollInterval) {
		for _, block = range rand.Perm(blockCount) {
			if lock, err = tryLock(block); err == nil {
				return block, lock, nil
			}
		}
	}
	return 0, nil, fmt.Errorf("none of %d port blocks became free within %v: %w", blockCount, reservationTimeout, err)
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
