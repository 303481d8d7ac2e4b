package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestGroupBeyondTheStepLimitIsMoved(t *testing.T) {
	testutil.SkipIfShort(t)
	reply := moveGroup(t, 35_000)
	knownissue.ExpectFailure(t, func() error { return checkLimitRefusal(t, reply, ":1", "5000000 steps") })
}
