package main

import (
	"os"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOnlyNodeSimulationGetsTheDeterministicRuntime(t *testing.T) {
	t.Chdir(repositoryRoot)
	for test, expected := range map[string]bool{"testing/nodesim.TestAny": true, "testing/sim.TestAny": false} {
		build := &testBuild{outputDirectory: t.TempDir(), isSimulated: mutation{test: test}.isSimulated()}
		testutil.RequireNoError(t, build.writeOverlay(map[string]string{"source.go": "package mutant"}))
		content, err := os.ReadFile(build.getOverlayPath())
		testutil.RequireNoError(t, err)
		if text := string(content); strings.Contains(text, "runtime/proc.go") != expected || !strings.Contains(text, `"source.go":"`+build.outputDirectory) {
			t.Errorf("the overlay of %s is %s; expected the mutant, and the runtime's files: %t", test, text, expected)
		}
	}
}
