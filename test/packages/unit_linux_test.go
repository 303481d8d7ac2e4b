package packages

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// By systemd.exec(5), ProtectClock denies adjtimex whatever the filters say, and a later filter overrides an earlier one.
func TestUnitLetsNodeReadButNotSetTheKernelClock(t *testing.T) {
	unit, err := os.ReadFile(filepath.Join(repositoryRoot, "deploy/onetrip@.service"))
	testutil.RequireNoError(t, err)
	if regexp.MustCompile(`(?m)^ProtectClock=`).Match(unit) {
		t.Error("the unit sets ProtectClock, which denies adjtimex")
	}
	filters := regexp.MustCompile(`(?m)^SystemCallFilter=(.*)$`).FindAllStringSubmatch(string(unit), -1)
	if last := filters[len(filters)-1][1]; last != "adjtimex" {
		t.Errorf("the last SystemCallFilter is %q, expected adjtimex", last)
	}
	requireSubstrings(t, string(unit), "\nCapabilityBoundingSet=\n", "\nPrivateDevices=yes\n")
}
