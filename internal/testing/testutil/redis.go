package testutil

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// StartRedis starts the redis-server on PATH for the duration of the test, and connects to it.
// It skips the test unless that is version 8.8 or later.
func StartRedis(t testing.TB) net.Conn {
	output, err := exec.CommandContext(t.Context(), "redis-server", "--version").Output()
	if err != nil {
		t.Skipf("the differential test needs redis-server 8.8 or later on PATH: %v", err)
	}
	var major, minor int
	if _, err := fmt.Sscanf(string(output), "Redis server v=%d.%d", &major, &minor); err != nil || major*100+minor < 808 {
		t.Skipf("the differential test needs redis-server 8.8 or later, not %s", output)
	}
	directory, err := os.MkdirTemp("", "redis") // t.TempDir can exceed the maximum length of a socket path
	RequireNoError(t, err)
	socketPath := filepath.Join(directory, "socket")
	server := exec.CommandContext(t.Context(), "redis-server", "--port", "0", "--unixsocket", socketPath, "--save", "", "--locale-collate", "C")
	server.Dir = directory
	RequireNoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Wait() // the end of t.Context kills it
		RequireNoError(t, os.RemoveAll(directory))
	})
	var connection net.Conn
	WaitUntil(t, "redis-server accepts connections", func() bool {
		connection, err = net.Dial("unix", socketPath)
		return err == nil
	})
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}
