package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const repositoryRoot = "../.."

func TestEveryMutationAppliesAndNamesExistingTest(t *testing.T) {
	for _, m := range mutations {
		if _, err := m.applyToSource(repositoryRoot); err != nil {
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
	const original, test = "return siteCount/2 + 1", "consensus/scheme.TestValidate"
	for _, row := range []struct{ original, replacement, test, expectedError string }{
		{original, "return siteCount / 2", test, ""},
		{original, "return 1 + siteCount/2", test, errSurvived.Error()},
		{original, "return undefined", test, "build failed"},
		{original, "return siteCount / 2", "consensus/scheme.TestAbsent", "has no result"},
		{"absent text", "", test, "has 0 occurrences"},
	} {
		_, err := mutation{"test", "consensus/knowledge/site.go", row.original, row.replacement, row.test}.runNamedTest(t.Context(), repositoryRoot)
		if (err == nil) != (row.expectedError == "") || err != nil && !strings.Contains(err.Error(), row.expectedError) {
			t.Errorf("%+v: the error is %v", row, err)
		}
	}
}
