package main

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const sampleSource = `package sample

const limit = 1 + 1

var getOne = func() int { return 3 - 2 }

type counter[T any] struct{ count int }

func (c *counter[T]) addAll(_ T, amounts ...int) {
	for _, amount := range amounts {
		c.count += amount
	}
}

func getNext[T ~int](_, value T) (next T) {
	defer func() { next++ }()
	next, _, step := value, 0, T(1)
	next *= step
	return
}

func getSeven(string) int { return 7 }

func getCount(counter counter[string]) int { return counter.count }

func storePanic(cause *any) { *cause = recover() }

func catchPanic() (cause any) {
	defer storePanic(&cause)
	panic(1)
}
`

const sampleTest = `package sample

import "testing"

func TestSample(t *testing.T) {
	var c counter[string]
	if c.addAll("", 2, 3); getCount(c) != 5 || limit != 2 || getOne() != 1 || getNext(0, 4) != 5 || getSeven("") != 7 || catchPanic() != 1 {
		t.Fail()
	}
}
`

// An equivalent mutant that is caught would show that a branch changes behavior by itself.
func TestBranchChangesOnlyTheMutatedCode(t *testing.T) {
	testutil.SkipIfShort(t)
	root := t.TempDir()
	for name, content := range map[string]string{
		"go.mod": "module github.com/vurelia/onetrip\ngo 1.26\n", "internal/sample/sample.go": sampleSource, "internal/sample/sample_test.go": sampleTest,
	} {
		path := filepath.Join(root, name)
		testutil.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
	}
	declarations, err := indexDeclarations(root)
	testutil.RequireNoError(t, err)
	var selected []mutation
	var expectedVerdicts []string
	for _, row := range []struct {
		anchor, original, wrong, equivalent string
		hasBranch                           bool
	}{
		{"limit", "1 + 1", "3", "2", false},
		{"getOne", "3 - 2", "0", "1", true},
		{"addAll", "+= amount", "-= amount", "-= -amount", true},
		{"getNext", "*= step", "+= step", "/= step", true},
		{"getSeven", "return 7", "return 8", "return 8 - 1", true},
		{"getCount", "return counter.count", "return 0", "return +counter.count", false},
		{"storePanic", "*cause = recover()", "_ = recover()", "*cause = (recover())", false},
	} {
		wrong := mutation{"wrong " + row.original, row.anchor, row.original, row.wrong, "sample.TestSample"}
		equivalent := mutation{"equivalent " + row.original, row.anchor, row.original, row.equivalent, wrong.test}
		file, mutated, err := wrong.apply(declarations)
		if testutil.RequireNoError(t, err); (buildBranch(wrong, file, mutated) != nil) != row.hasBranch {
			t.Errorf("%s: expected hasBranch=%t", wrong.name, row.hasBranch)
		}
		selected = append(selected, wrong, equivalent)
		expectedVerdicts = append(expectedVerdicts, "caught  "+wrong.name, equivalent.name+": "+errSurvived.Error())
	}
	var output strings.Builder
	testutil.RequireError(t, checkMutations(t.Context(), &output, root, selected), "7 of 14 mutations are not caught")
	requireVerdicts(t, output.String(), expectedVerdicts)
}

func requireVerdicts(t *testing.T, output string, expectedVerdicts []string) {
	t.Helper()
	for _, expected := range expectedVerdicts {
		if !strings.Contains(output, expected) {
			t.Fatalf("%q is missing from:\n%s", expected, output)
		}
	}
}
