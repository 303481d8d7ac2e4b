package command_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/testing/knownissue"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// See journal/bugs/joining-node-applies-version-1-limits.md.
func TestNodeWithoutMembershipGivesNoFinalErrorForACommandOfVersion2(t *testing.T) {
	compileMemoryUsage := func() error {
		if _, err := command.Compile(commandtest.SplitArguments("MEMORY USAGE a"), command.Options{}); err != nil && !strings.HasPrefix(err.Error(), "NOQUORUM") {
			return fmt.Errorf("MEMORY USAGE gets %w; expected no error, or NOQUORUM", err)
		}
		return nil
	}
	testutil.SetClusterVersion(t, 2)
	testutil.RequireNoError(t, compileMemoryUsage())
	testutil.SetClusterVersion(t, 0)
	knownissue.ExpectFailure(t, compileMemoryUsage)
}
