package knownissue

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

// verdictRecorder records a test's verdict instead of ending the test.
type verdictRecorder struct {
	testing.TB
	verdict string
}

func (r *verdictRecorder) Fatalf(format string, arguments ...any) {
	r.verdict += "fail: " + fmt.Sprintf(format, arguments...)
}

func (r *verdictRecorder) Skipf(format string, arguments ...any) {
	r.verdict += "skip: " + fmt.Sprintf(format, arguments...)
}

func TestVerdictFollowsResultOfCheck(t *testing.T) {
	violation := errors.New("a write was lost")
	for index, test := range []struct {
		markTest       func(testing.TB, func() error)
		result         error
		strictValue    string
		expectedPrefix string
	}{
		{ExpectFailure, violation, "", "skip: known issue, expected to fail: a write was lost"},
		{ExpectFailure, violation, "1", "fail: known issue: a write was lost"},
		{ExpectFailure, nil, "", "fail: the known issue did not show"},
		{ExpectIntermittentFailure, violation, "", "skip: known issue, expected to fail: a write was lost"},
		{ExpectIntermittentFailure, violation, "1", "fail: known issue: a write was lost"},
		{ExpectIntermittentFailure, nil, "", "skip: known issue, which did not show"},
	} {
		t.Setenv(strictVariable, test.strictValue)
		recorder := &verdictRecorder{TB: t}
		test.markTest(recorder, func() error { return test.result })
		if !strings.HasPrefix(recorder.verdict, test.expectedPrefix) {
			t.Errorf("case %d: the verdict is %q, expected the prefix %q", index, recorder.verdict, test.expectedPrefix)
		}
	}
}
