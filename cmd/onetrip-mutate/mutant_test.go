package main

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const repositoryRoot = "../.."

func TestEveryMutationAppliesAndNamesExistingTest(t *testing.T) {
	declarations, err := indexDeclarations(repositoryRoot)
	testutil.RequireNoError(t, err)
	for _, m := range mutations {
		if _, _, err := m.apply(declarations); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
		packageName, testName, _ := strings.Cut(m.test, ".")
		paths, err := filepath.Glob(filepath.Join(repositoryRoot, "internal", packageName, "*_test.go"))
		if err != nil {
			t.Fatal(err)
		}
		isDeclared := false
		for _, path := range paths {
			source, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			isDeclared = isDeclared || strings.Contains(string(source), "func "+testName+"(")
		}
		if !isDeclared {
			t.Errorf("%s: the test %s does not exist", m.name, m.test)
		}
	}
}

func TestCheckAcceptsOnlyFailureOfNamedTest(t *testing.T) {
	testutil.SkipIfShort(t)
	const anchor, original, test = "GetMajority", "return siteCount/2 + 1", "consensus/scheme.TestValidate"
	const addedFunction = " }; func _() {" // It makes a mutant need its own build.
	expectedVerdicts := map[mutation]string{
		{"branch", anchor, original, "return siteCount / 2", test}:                               "caught  branch",
		{"equivalent branch", anchor, original, "return 1 + siteCount/2", test}:                  "FAILED  equivalent branch: " + errSurvived.Error(),
		{"build", anchor, original, "return siteCount / 2" + addedFunction, test}:                "caught  build",
		{"equivalent build", anchor, original, original + addedFunction, test}:                   "FAILED  equivalent build: " + errSurvived.Error(),
		{"invalid build", anchor, original, "return undefined" + addedFunction, test}:            "FAILED  invalid build: build failed",
		{"absent test", anchor, original, "return siteCount / 2", "consensus/scheme.TestAbsent"}: "FAILED  absent test: consensus/scheme.TestAbsent has no result",
		{"absent text", anchor, "absent text", "", test}:                                         "FAILED  absent text: the 1 declarations of " + anchor + " have 0 occurrences",
	}
	var output strings.Builder
	testutil.RequireError(t, checkMutations(t.Context(), &output, repositoryRoot, slices.Collect(maps.Keys(expectedVerdicts))), "5 of 7 mutations are not caught")
	requireVerdicts(t, output.String(), slices.Collect(maps.Values(expectedVerdicts)))
	err := checkMutations(t.Context(), &output, repositoryRoot, []mutation{{"invalid branch", anchor, original, "return undefined", test}})
	testutil.RequireError(t, err, "build failed")
	testutil.RequireError(t, err, `mutation "invalid branch"`)
}

func TestMutantIsNotCaughtByTestThatAlwaysFails(t *testing.T) {
	run := startRun(new(errgroup.Group), func() (string, error) { return "message", nil })
	testutil.RequireError(t, waitForVerdict("TestAny", run, run), "fails without the mutation")
}
