package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestOnlyNodeSimulationGetsTheDeterministicRuntime(t *testing.T) {
	t.Chdir(repositoryRoot)
	for test, expected := range map[string]bool{"testing/nodesim.TestAny": true, "testing/sim.TestAny": false} {
		path := filepath.Join(t.TempDir(), "overlay.json")
		testutil.RequireNoError(t, mutation{test: test}.writeOverlay(path, map[string]string{"source.go": "mutant.go"}))
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if text := string(content); strings.Contains(text, "runtime/proc.go") != expected || !strings.Contains(text, `"source.go":"mutant.go"`) {
			t.Errorf("the overlay of %s is %s; expected the mutant, and the runtime's files: %t", test, text, expected)
		}
	}
}
