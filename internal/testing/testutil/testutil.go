// Package testutil holds the assertions and waits that the tests of several packages share.
package testutil

import (
	"strings"
	"syscall"
	"testing"
	"time"
)

// Timeout is how long a test waits for an event before it fails.
const Timeout = 20 * time.Second

// FailureReporter is the part of testing.TB that a property test's *rapid.T has too.
type FailureReporter interface {
	Helper()
	Fatal(arguments ...any)
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t FailureReporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RequireError ends the test unless the text of err contains expected.
func RequireError(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("the error is %v, expected %q", err, expected)
	}
}

// WaitUntil polls condition, and ends the test if it does not hold within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// ReceiveValue returns the next value of a channel, and ends the test if none comes within Timeout.
func ReceiveValue[T any](t testing.TB, values <-chan T) T {
	t.Helper()
	select {
	case value := <-values:
		return value
	case <-time.After(Timeout):
		t.Fatal("timeout waiting for a value")
		panic("unreachable")
	}
}

// GetCPUTime returns the user and system time of the process, background goroutines included.
func GetCPUTime(t testing.TB) time.Duration {
	t.Helper()
	var usage syscall.Rusage
	RequireNoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
