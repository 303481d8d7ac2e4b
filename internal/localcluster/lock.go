package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	lockTimeout = 10 * time.Second
	// portTimeout covers the interval in which an exiting process has released the lock but not its sockets.
	portTimeout = 500 * time.Millisecond
)

// lockDirectory takes the exclusive lock of a data directory. Nodes inherit the returned file, so after
// a supervisor is killed, its successor waits here until the last of the old nodes has exited.
func lockDirectory(ctx context.Context, directory string) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(directory, lockFileName), os.O_RDWR|os.O_CREATE, 0o644)
	if err != nil {
		return nil, err
	}
	errInUse := fmt.Errorf("%s is in use by another 'onetrip local'", directory)
	ctx, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	err = waitUntil(ctx, func() (bool, error) {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return true, err
		}
		if callSupervisor(ctx, directory, http.MethodGet, pingPath, controlRequest{}) == nil {
			return false, errInUse
		}
		return false, nil
	})
	if errors.Is(err, context.DeadlineExceeded) {
		err = errInUse
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// checkPorts returns an error that names the first of the ports at offsets that cannot be bound.
func checkPorts(ctx context.Context, m *manifest, offsets []int) error {
	for _, offset := range offsets {
		if err := waitForPort(ctx, m.getAddress(offset)); err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d; choose another --base-port: %w", m.BasePort, m.BasePort+m.getPortCount()-1, err)
		}
	}
	return nil
}

func waitForPort(ctx context.Context, address string) error {
	deadline := time.Now().Add(portTimeout)
	return waitUntil(ctx, func() (bool, error) {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			return true, listener.Close()
		}
		if time.Now().After(deadline) {
			return false, err
		}
		return false, nil
	})
}
