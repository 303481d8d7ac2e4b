package main

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	childActionVariable   = "ONETRIP_TEST_WATCHDOG_ACTION"
	testHeartbeatInterval = 200 * time.Millisecond
	testWatchdogTimeout   = maxMissedHeartbeats * testHeartbeatInterval
)

// crashActions has functions that end the process, by a part of their message.
var crashActions = map[string]func(){
	"panic: injected":          func() { go panic("injected") },
	"unlock of unlocked mutex": func() { new(sync.Mutex).Unlock() },
	"SIGQUIT":                  func() { _ = syscall.Kill(os.Getpid(), syscall.SIGQUIT) },
}

// buildChild returns a command that runs the test t again. In that process, it runs action under the watchdog instead.
func buildChild(t *testing.T, action func()) *exec.Cmd {
	if os.Getenv(childActionVariable) != "" {
		startRuntimeWatchdog(testHeartbeatInterval)
		time.Sleep(testHeartbeatInterval)
		action()
		select {}
	}
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 15*testWatchdogTimeout)
	t.Cleanup(cancel)
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childActionVariable+"=1")
	return child
}

// openFullOutput returns the blocking write end of a pipe or socket whose buffer is full.
func openFullOutput(t *testing.T, isSocket bool) *os.File {
	var ends [2]int
	var err error
	if isSocket {
		ends, err = syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC|syscall.SOCK_NONBLOCK, 0)
	} else {
		err = syscall.Pipe2(ends[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK)
	}
	testutil.RequireNoError(t, err)
	for err == nil {
		_, err = syscall.Write(ends[1], make([]byte, 4096))
	}
	testutil.RequireNoError(t, syscall.SetNonblock(ends[1], false))
	output := os.NewFile(uintptr(ends[1]), "output")
	t.Cleanup(func() { _, _ = syscall.Close(ends[0]), output.Close() })
	return output
}

func TestCrashExitsWithAnyStandardError(t *testing.T) {
	testutil.SkipIfShort(t)
	for message, crash := range crashActions {
		for _, outputKind := range []string{"full pipe", "full socket", "empty pipe"} {
			t.Run(message+" to "+outputKind, func(t *testing.T) {
				var output strings.Builder
				child := buildChild(t, crash)
				if child.Stderr = &output; outputKind != "empty pipe" {
					child.Stderr = openFullOutput(t, outputKind == "full socket")
				}
				if err := child.Run(); child.ProcessState.ExitCode() != crashExitStatus {
					t.Errorf("the process ended with %v; expected status %d", err, crashExitStatus)
				}
				if trace := output.String(); outputKind == "empty pipe" && (!strings.Contains(trace, message) || !strings.Contains(trace, "goroutine ")) {
					t.Errorf("standard error has %q; expected %q and a stack trace", trace, message)
				}
			})
		}
	}
}

func TestRuntimeWatchdogToleratesPauseAndGarbageCollection(t *testing.T) {
	testutil.SkipIfShort(t)
	child := buildChild(t, func() {
		fmt.Println("started")
		for range 2 * maxMissedHeartbeats {
			time.Sleep(testHeartbeatInterval)
			runtime.GC()
		}
		syscall.Exit(0)
	})
	startChild(t, child)
	pauseChild(t, child, testWatchdogTimeout*3/2)
	testutil.RequireNoError(t, child.Wait())
}

// The child's only processor runs another goroutine in the short periods between the pauses, so there is no heartbeat.
func TestRuntimeWatchdogToleratesRepeatedPauses(t *testing.T) {
	testutil.SkipIfShort(t)
	child := buildChild(t, func() {
		runtime.GOMAXPROCS(1)
		fmt.Println("started")
		for range uint64(math.MaxUint64) {
			continue
		}
	})
	child.Env = append(child.Env, "GODEBUG=asyncpreemptoff=1")
	startChild(t, child)
	for range 2 * maxMissedHeartbeats {
		pauseChild(t, child, testHeartbeatInterval*5/4)
		time.Sleep(2 * time.Millisecond)
	}
	testutil.RequireNoError(t, child.Process.Kill())
	if err := child.Wait(); child.ProcessState.Exited() {
		t.Errorf("the process ended with %v; expected it to run until SIGKILL", err)
	}
}

// startChild returns once child has written a line to standard output.
func startChild(t *testing.T, child *exec.Cmd) {
	output, err := child.StdoutPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, child.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	testutil.RequireNoError(t, err)
}

func pauseChild(t *testing.T, child *exec.Cmd, duration time.Duration) {
	testutil.RequireNoError(t, child.Process.Signal(syscall.SIGSTOP))
	time.Sleep(duration)
	testutil.RequireNoError(t, child.Process.Signal(syscall.SIGCONT))
}
