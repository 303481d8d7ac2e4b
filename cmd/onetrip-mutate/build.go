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

// failurePattern matches the first line that a failing test logs, or its panic.
var failurePattern = regexp.MustCompile(`(?m)(\w+_test\.go:\d+: .*|^panic: .*)$`)

// buildOverlay is the content of the file that go's flag -overlay names.
type buildOverlay struct{ Replace map[string]string }

// generateRuntimeOverlay returns the content of the overlay of "make simulation". It runs in the repository's root.
var generateRuntimeOverlay = sync.OnceValues(func() ([]byte, error) {
	command := exec.CommandContext(context.Background(), "sh", "scripts/deterministic-runtime.sh")
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("generate the deterministic runtime: %w", err)
	}
	return os.ReadFile(strings.TrimSpace(string(output)))
})

// testBuild builds and runs test binaries with one overlay.
type testBuild struct {
	root, outputDirectory string
	isSimulated           bool
	// links maps each package to a function that builds its test binary once.
	links sync.Map
}

func (b *testBuild) getOverlayPath() string { return filepath.Join(b.outputDirectory, "overlay.json") }

// writeOverlay writes an overlay with sources, by absolute path, and the deterministic runtime if isSimulated is set.
func (b *testBuild) writeOverlay(sources map[string]string) error {
	if err := os.MkdirAll(b.outputDirectory, 0o700); err != nil {
		return err
	}
	overlay := buildOverlay{map[string]string{}}
	if b.isSimulated {
		content, err := generateRuntimeOverlay()
		if err != nil {
			return err
		}
		if err := json.Unmarshal(content, &overlay); err != nil {
			return err
		}
	}
	for path, source := range sources {
		overlay.Replace[path] = filepath.Join(b.outputDirectory, fmt.Sprint(len(overlay.Replace), ".go"))
		if err := os.WriteFile(overlay.Replace[path], []byte(source), 0o600); err != nil {
			return err
		}
	}
	content, err := json.Marshal(overlay)
	return errors.Join(err, os.WriteFile(b.getOverlayPath(), content, 0o600))
}

// newCommand passes the overlay in GOFLAGS, so that it also applies to a binary that a test builds.
func (b *testBuild) newCommand(ctx context.Context, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Dir, command.Env = b.root, append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+b.getOverlayPath())
	if b.isSimulated {
		command.Env = append(command.Env, "CGO_ENABLED=0")
	}
	return command
}

// compilePackages fills the build cache on all cores. Otherwise concurrent builds would each compile their common dependencies.
func (b *testBuild) compilePackages(ctx context.Context, packagePaths ...string) error {
	command := b.newCommand(ctx, "go", append([]string{"list", "-export", "-deps", "-test"}, packagePaths...)...)
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	if err := command.Run(); err != nil {
		return fmt.Errorf("build failed: %w\n%s", err, &errorOutput)
	}
	return nil
}

// linkTests returns the path of the test binary of a package, which it builds on one core.
func (b *testBuild) linkTests(ctx context.Context, packagePath string) (string, error) {
	path := filepath.Join(b.outputDirectory, packagePath+".test")
	link, _ := b.links.LoadOrStore(packagePath, sync.OnceValue(func() error {
		command := b.newCommand(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-w", "-o", path, packagePath)
		command.Env = append(command.Env, "GOMAXPROCS=1", "GOGC=400")
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("build failed: %w\n%s", err, output)
		}
		return nil
	}))
	return path, link.(func() error)()
}

// runTest runs the test of m on one core, with the branch of activeID, if there is one. It returns the test's first message
// if the test fails, and an error if it has no result: it does not compile, does not exist or times out.
func (b *testBuild) runTest(ctx context.Context, m mutation, activeID string) (failure string, err error) {
	packagePath, testName := m.splitTest()
	executable, err := b.linkTests(ctx, packagePath)
	if err != nil {
		return "", err
	}
	command := b.newCommand(ctx, executable, "-test.v", "-test.paniconexit0", "-test.timeout=5m", "-test.run=^"+testName+"$")
	command.Dir = filepath.Join(b.root, packagePath)
	// Property tests would otherwise save the mutant's counterexamples in the source tree, and draw other cases in each run.
	command.Env = append(command.Env, "GOMAXPROCS=1", "RAPID_NOFAILFILE=true", "RAPID_SEED=1", selectorVariable+"="+activeID)
	if b.isSimulated {
		// With one processor that runtime has no preemption, so a test could not read its child's output while it waits for the child.
		command.Args = append(command.Args, "-test.cpu=2")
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
