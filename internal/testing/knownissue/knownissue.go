// Package knownissue marks the tests of the bugs in docs/known-issues.md as expected to fail.
//
// Such a test passes a check, which returns an error if and only if the promised behaviour is violated. A failure
// of the set-up is reported through testing.TB as usual, also inside the check, and fails the test.
// docs/known-issues.md must name the test.
package knownissue

import (
	"os"
	"testing"
)

// strictVariable names the environment variable that turns each expected failure into a failure.
const strictVariable = "ONETRIP_STRICT"

// ExpectFailure runs the check of a bug that shows in every run. It skips the test with the check's error,
// and fails it if the check returns nil.
func ExpectFailure(t testing.TB, check func() error) {
	t.Helper()
	if !runCheck(t, check) {
		t.Fatalf("the known issue did not show; if it is fixed, remove the call of ExpectFailure and the entry in docs/known-issues.md")
	}
}

// ExpectIntermittentFailure runs the check of a bug that depends on timing. It skips the test with either result.
func ExpectIntermittentFailure(t testing.TB, check func() error) {
	t.Helper()
	if !runCheck(t, check) {
		t.Skipf("known issue, which did not show in this run")
	}
}

// runCheck reports the error of check, and returns whether there was one.
func runCheck(t testing.TB, check func() error) bool {
	t.Helper()
	err := check()
	switch {
	case err == nil:
	case os.Getenv(strictVariable) != "":
		t.Fatalf("known issue: %v", err)
	default:
		t.Skipf("known issue, expected to fail: %v", err)
	}
	return err != nil
}
