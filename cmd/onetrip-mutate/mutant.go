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

// buildOverlay is the content of the file that go's flag -overlay names.
type buildOverlay struct{ Replace map[string]string }

// generateRuntimeOverlay returns the path of the overlay of "make simulation". It runs in the repository's root.
var generateRuntimeOverlay = sync.OnceValues(func() (string, error) {
	command := exec.CommandContext(context.Background(), "sh", "scripts/deterministic-runtime.sh")
	command.Stderr = os.Stderr
	output, err := command.Output()
	return strings.TrimSpace(string(output)), err
})

// mutation replaces the only occurrence of original in file, after which test must fail.
type mutation struct {
	name                  string
	file                  string // relative to internal/
	original, replacement string
	test                  string // a package under internal/, a dot and a test function
}

func (m mutation) getPath(root string) string { return filepath.Join(root, "internal", m.file) }

// isSimulated reports whether the test needs the deterministic runtime to have the same result in every run.
func (m mutation) isSimulated() bool { return strings.HasPrefix(m.test, "testing/nodesim.") }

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

// writeOverlay writes a build overlay to path, with replacements and, for a simulated test, the deterministic runtime.
func (m mutation) writeOverlay(path string, replacements map[string]string) error {
	overlay := buildOverlay{replacements}
	if m.isSimulated() {
		runtimePath, err := generateRuntimeOverlay()
		if err != nil {
			return fmt.Errorf("generate the deterministic runtime: %w", err)
		}
		content, err := os.ReadFile(runtimePath)
		if err != nil {
			return err
		}
		if err := json.Unmarshal(content, &overlay); err != nil { // It keeps the entries of replacements.
			return err
		}
	}
	content, err := json.Marshal(overlay)
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}

// runTest runs the mutation's test on one core. It returns the test's first message if the test fails,
// and an error if it has no result: it does not compile, does not exist or times out.
func (m mutation) runTest(ctx context.Context, root, overlayPath string) (failure string, err error) {
	packageName, testName, _ := strings.Cut(m.test, ".")
	command := exec.CommandContext(ctx, "go", "test", "./internal/"+packageName, "-v", "-count=1", "-vet=off", "-timeout=5m", "-run=^"+testName+"$", "-overlay="+overlayPath)
	// Property tests would otherwise save the mutant's counterexamples in the source tree, and draw other cases in each run.
	command.Dir, command.Env = root, append(os.Environ(), "GOMAXPROCS=1", "RAPID_NOFAILFILE=true", "RAPID_SEED=1")
	command.Env = append(command.Env, "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlayPath) // for the binary that the test builds
	if m.isSimulated() {
		// With one processor that runtime has no preemption, so a test could not read its child's output while it waits for the child.
		command.Args, command.Env = append(command.Args, "-cpu=2"), append(command.Env, "CGO_ENABLED=0")
	}
	output, err := command.CombinedOutput()
	switch text := string(output); {
	case err == nil && strings.Contains(text, "--- PASS: "+testName+" "): // The child process of a passing subtest prints that line too.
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
	mutant, err := m.applyToSource(root)
	if err != nil {
		return "", err
	}
	mutantPath := filepath.Join(directory, "mutant.go")
	sourcePath, err := filepath.Abs(m.getPath(root)) // A test builds the binary in another working directory.
	if err != nil {
		return "", err
	}
	originalOverlay, mutantOverlay := filepath.Join(directory, "original.json"), filepath.Join(directory, "mutant.json")
	if err := errors.Join(os.WriteFile(mutantPath, mutant, 0o600), m.writeOverlay(originalOverlay, nil),
		m.writeOverlay(mutantOverlay, map[string]string{sourcePath: mutantPath})); err != nil {
		return "", err
	}
	runOriginal, _ := originalRuns.LoadOrStore(m.test, sync.OnceValues(func() (string, error) { return m.runTest(ctx, root, originalOverlay) }))
	if failure, err = runOriginal.(func() (string, error))(); err != nil {
		return "", err
	} else if failure != "" {
		return "", fmt.Errorf("%s fails without the mutation: %s", m.test, failure)
	}
	if failure, err = m.runTest(ctx, root, mutantOverlay); err == nil && failure == "" {
		err = fmt.Errorf("%w %s", errSurvived, m.test)
	}
	return failure, err
}
