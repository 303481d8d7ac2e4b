package script

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

var extendGolden = flag.Bool("extend-golden", false, "append the results of new cases to the files in testdata/golden")

// describeRun returns the usage and the result of source.
func describeRun(runner *Runner, source string) string {
	if _, err := CompileSource(source); err != nil {
		return fmt.Sprintf("%+q", err)
	}
	result := runSource(runner, source, newInvocation())
	if len(result) > 2000 {
		result = fmt.Sprintf("sha256 %x", sha256.Sum256([]byte(result)))
	}
	return fmt.Sprintf("%d steps, %d bytes, %+q", runner.GetUsage().Steps, runner.GetUsage().MemoryBytes, result)
}

// checkGoldenLines never rewrites a line. A difference means that a logged script would replay to another result.
func checkGoldenLines(t *testing.T, name string, actual []string) {
	expected := slices.Collect(strings.Lines(readTestFile(t, "golden", name+".txt")))
	for index := range min(len(actual), len(expected)) {
		if actual[index]+"\n" != expected[index] {
			t.Errorf("%s.txt:%d:\n  actual %s\nexpected %s", name, index+1, actual[index], expected[index])
		}
	}
	if *extendGolden && !t.Failed() && len(actual) > len(expected) {
		content := strings.Join(actual, "\n") + "\n"
		testutil.RequireNoError(t, os.WriteFile(filepath.Join("testdata", "golden", name+".txt"), []byte(content), 0o644))
	} else if len(actual) != len(expected) {
		t.Errorf("%s.txt has %d results for %d cases; append new cases, and run with -extend-golden", name, len(expected), len(actual))
	}
}

func checkGoldenCases(t *testing.T, names []string) {
	runner := NewRunner()
	for _, name := range names {
		var lines []string
		for _, source := range readCases(t, name) {
			lines = append(lines, describeRun(runner, source))
		}
		checkGoldenLines(t, name, lines)
	}
}

// terminatingCaseFiles names the cases that stay within the limits.
var terminatingCaseFiles = append([]string{"deviations"}, compatibleCaseFiles...)

func TestGoldenCases(t *testing.T) { checkGoldenCases(t, terminatingCaseFiles) }

func TestGoldenCasesAtTheLimits(t *testing.T) {
	testutil.SkipIfShort(t)
	checkGoldenCases(t, slices.Collect(maps.Keys(limitCaseFiles)))
}

func TestGoldenGeneratedScripts(t *testing.T) {
	testutil.SkipIfShort(t)
	runner := NewRunner()
	var lines []string
	for _, symbol := range append([]string{"exact_math"}, compatibleGenerators...) {
		digest := sha256.New()
		for seed := range uint64(2000) {
			fmt.Fprintln(digest, describeRun(runner, generateSource(symbol, seed)))
		}
		lines = append(lines, fmt.Sprintf("%s %x", symbol, digest.Sum(nil)))
	}
	checkGoldenLines(t, "generated", lines)
}

// On arm64 the compiler fuses multiplications with additions, and NaN signs and integer conversions differ.
func TestARM64HasTheGoldenResults(t *testing.T) {
	testutil.SkipIfShort(t)
	if _, err := exec.LookPath("qemu-aarch64"); err != nil || runtime.GOARCH == "arm64" {
		t.Skip("the test needs qemu-aarch64 on PATH, and is redundant on arm64")
	}
	command := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-exec", "qemu-aarch64", "-run", "^TestGolden", ".")
	command.Env = append(os.Environ(), "GOARCH=arm64", "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}
