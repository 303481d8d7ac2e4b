package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// restartFirstNode makes a bootstrapped cluster depend on its first node, whose command prepare modifies.
func (d *deployment) restartFirstNode(prepare func(*exec.Cmd)) {
	d.stopNodes(0)
	d.processes[0] = d.buildCommand(context.Background(), getServeArguments(0)...)
	prepare(d.processes[0])
	testutil.RequireNoError(d.t, d.processes[0].Start())
	d.waitUntilReady(0)
	d.stopNodes(2)
}

// openFullPipe returns the ends of a pipe that has no room.
func openFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	testutil.RequireNoError(t, err)
	_, err = writer.Write(make([]byte, capacity))
	testutil.RequireNoError(t, err)
	return reader, writer
}

func TestNodeServesAndExitsWithFullStandardError(t *testing.T) {
	d := startDeployment(t)
	_, writer := openFullPipe(t)
	d.restartFirstNode(func(command *exec.Cmd) { command.Stderr = writer })
	d.storeSeat(0)

	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	duplicate := d.buildCommand(ctx, getServeArguments(0)...)
	duplicate.Stderr = writer
	if err := duplicate.Run(); duplicate.ProcessState.ExitCode() != 1 {
		t.Errorf("a node whose addresses are in use ended with %v, expected status 1", err)
	}
	d.stopNodes(0)
}

func TestCrashedNodeExitsWithFullStandardError(t *testing.T) {
	d := startDeployment(t)
	_, writer := openFullPipe(t)
	d.restartFirstNode(func(command *exec.Cmd) { command.Stderr = writer })
	crashed := d.processes[0]
	d.processes[0] = nil
	defer time.AfterFunc(commandTimeout, func() { _ = crashed.Process.Kill() }).Stop()
	testutil.RequireNoError(t, crashed.Process.Signal(syscall.SIGABRT))
	if err := crashed.Wait(); crashed.ProcessState.ExitCode() != 2 {
		t.Errorf("the node ended with %v, expected status 2", err)
	}
}

func TestNodeServesAfterHangupWithClosedStandardError(t *testing.T) {
	d := startDeployment(t)
	reader, writer := openFullPipe(t)
	testutil.RequireNoError(t, reader.Close())
	d.restartFirstNode(func(command *exec.Cmd) { command.Stderr = writer })
	for _, signal := range []os.Signal{syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGTTOU, syscall.SIGUSR1} {
		testutil.RequireNoError(t, d.processes[0].Process.Signal(signal))
	}
	d.storeSeat(0)
	metrics, err := d.getAdmin(0).GetMetrics(t.Context())
	if metrics["onetrip_log_lines_dropped_total"] == 0 {
		t.Errorf("no dropped log line is counted; the error of the scrape is %v", err)
	}
}

func TestLeakedConnectionsLeaveDescriptorsForStorage(t *testing.T) {
	const descriptorLimit = 256
	d := startDeployment(t)
	d.restartFirstNode(func(command *exec.Cmd) {
		command.Path = "/bin/sh"
		command.Args = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, descriptorLimit)}, command.Args...)
	})
	client := d.connectClient(0)
	storeValue := func(ctx context.Context) error { return client.Set(ctx, seatKey, seatValue, 0).Err() }
	d.waitUntil(storeValue)
	for _, leak := range []struct{ address, request string }{
		{d.getAddress(0), ""},
		{d.getAdminAddress(0), ""},
		{d.getAdminAddress(0), "GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"},
		{d.getAdminAddress(0), "POST /scheme HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: 100\r\n\r\n{"},
		{d.getAddress(3), ""},
	} {
		for range descriptorLimit {
			leaked, err := net.Dial("tcp", leak.address)
			testutil.RequireNoError(t, err)
			t.Cleanup(func() { _ = leaked.Close() })
			_, _ = io.WriteString(leaked, leak.request) // The node may have closed the connection.
		}
	}
	// A flush of the store creates files, and ends by replacing this one.
	statePath := filepath.Join(d.directory, siteNames[0], "partition-0", "STATE")
	initialState, err := os.ReadFile(statePath)
	testutil.RequireNoError(t, err)
	d.waitUntil(storeValue)
	d.waitUntil(func(context.Context) error {
		if state, err := os.ReadFile(statePath); string(state) != string(initialState) {
			return err
		}
		return errors.New("the store has not been flushed")
	})
	d.startNodes(2)
	d.waitUntilReady(0, 2)
}
