package testutil

import (
	"testing"

	"github.com/vurelia/onetrip/internal/platform/diskfile"
)

// SkipWithoutBirthTimes skips a test whose temporary files have the zero diskfile.Identity.
func SkipWithoutBirthTimes(t testing.TB) {
	t.Helper()
	identity, err := diskfile.ReadIdentity(t.TempDir())
	if RequireNoError(t, err); identity == (diskfile.Identity{}) {
		t.Skip("the file system of TMPDIR has no birth times")
	}
}
