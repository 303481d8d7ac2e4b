package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
)

// errSurvived means that the mutation's test passes on the mutant.
var errSurvived = errors.New("the mutant survives")

// failurePattern matches the first line that a failing test logs, or its panic.
var failurePattern = regexp.MustCompile(`(?m)(\w+_test\.go:\d+: .*|^panic: .*)$`)

// originalRuns maps each test to a function that runs it once on the original source.
var originalRuns sync.Map

// mutation replaces the only occurrence of original in file, after which test must fail.
type mutation struct {
	name                  string
	file                  string // relative to internal/
	original, replacement string
	test                  string // a package under internal/, a dot and a test function
}

func (m mutation) getPath(root string) string { return filepath.Join(root, "internal", m.file) }

// applyToSource returns the mutated content of the file.
func (m mutation) applyToSource(root string) ([]byte, error) {
	source, err := os.ReadFile(m.getPath(root))
	if err != nil {
		return nil, err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return nil, fmt.Errorf("%s has %d occurrences of %q; expected 1", m.file, count, m.original)
	}
	return []byte(strings.Replace(string(source), m.original, m.replacement, 1)), nil
}

// writeOverlay writes the mutant and a build overlay to directory, and returns the overlay's path.
func (m mutation) writeOverlay(root, directory string) (string, error) {
	mutant, err := m.applyToSource(root)
	if err != nil {
		return "", err
	}
	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{m.getPath("."): mutantPath}})
	return overlayPath, errors.Join(err, os.WriteFile(mutantPath, mutant, 0o600), os.WriteFile(overlayPath, overlay, 0o600))
}

// runTest runs the mutation's test on one core. It returns the test's first message if the test fails,
// and an error if it has no result: it does not compile, does not exist or times out.
func (m mutation) runTest(ctx context.Context, root string, flags ...string) (failure string, err error) {
	packageName, testName, _ := strings.Cut(m.test, ".")
	arguments := append([]string{"test", "./internal/" + packageName, "-v", "-count=1", "-vet=off", "-timeout=5m", "-run=^" + testName + "$"}, flags...)
	command := exec.CommandContext(ctx, "go", arguments...)
	// Property tests would otherwise save the mutant's counterexamples in the source tree, and draw other cases in each run.
	command.Dir, command.Env = root, append(os.Environ(), "GOMAXPROCS=1", "RAPID_NOFAILFILE=true", "RAPID_SEED=1")
	output, err := command.CombinedOutput()
	switch text := string(output); {
	case strings.Contains(text, "--- PASS: "+testName+" "):
		return "", nil
	case strings.Contains(text, "--- FAIL: "+testName+" "):
		return cmp.Or(failurePattern.FindString(text), "no message"), nil
	default:
		return "", errors.Join(fmt.Errorf("%s has no result:\n%s", m.test, text), err)
	}
}

// runNamedTest returns the failure of the mutation's test on the mutant. It returns an error unless that test
// passes on the original source and fails on the mutant.
func (m mutation) runNamedTest(ctx context.Context, root string) (failure string, err error) {
	directory, err := os.MkdirTemp("", "onetrip-mutate")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	overlayPath, err := m.writeOverlay(root, directory)
	if err != nil {
		return "", err
	}
	runOriginal, _ := originalRuns.LoadOrStore(m.test, sync.OnceValues(func() (string, error) { return m.runTest(ctx, root) }))
	if failure, err = runOriginal.(func() (string, error))(); err != nil {
		return "", err
	} else if failure != "" {
		return "", fmt.Errorf("%s fails without the mutation: %s", m.test, failure)
	}
	if failure, err = m.runTest(ctx, root, "-overlay="+overlayPath); err == nil && failure == "" {
		err = fmt.Errorf("%w %s", errSurvived, m.test)
	}
	return failure, err
}
