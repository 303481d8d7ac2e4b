package testutil

import "testing"

// SkipIfShort skips a slow test under -short, which "make test" passes. "make test-all" runs it.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("slow test; run it without -short")
	}
}
