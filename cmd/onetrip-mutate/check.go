package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// coresPerCluster bounds the runs that start processes, which also need ports and synced writes.
const coresPerCluster = 4

// errSurvived means that the mutation's test passes on the mutant.
var errSurvived = errors.New("the mutant survives")

// mutant is a mutation that has been applied to its file.
type mutant struct {
	mutation
	file    *sourceFile
	mutated string
	branch  *mutantBranch // nil if the mutant needs its own build
	err     error         // set if the mutation does not match the source
}

// startsProcesses reports whether the test's package runs clusters of the onetrip binary.
func (m mutant) startsProcesses() bool { return strings.HasPrefix(m.test, "backup") }

// estimateCost ranks the mutants by their expected duration, so that the longest runs start first.
func (m mutant) estimateCost() (cost int) {
	if m.branch == nil {
		cost++
	}
	if m.isSimulated() || m.startsProcesses() {
		cost += 2
	}
	return cost
}

// prepareSharedBuilds compiles all branches together. It returns a build for each value of isSimulated among mutants.
func prepareSharedBuilds(ctx context.Context, root, outputDirectory string, mutants []mutant) (map[bool]*testBuild, error) {
	sources := map[string]string{filepath.Join(root, selectorDirectory, "selector.go"): selectorSource}
	branches, packagePaths := map[string][]*mutantBranch{}, map[bool][]string{}
	for _, m := range mutants {
		if m.branch != nil {
			sources[m.file.path], branches[m.file.path] = m.file.content, append(branches[m.file.path], m.branch)
		}
		packagePath, _ := m.splitTest()
		packagePaths[m.isSimulated()] = append(packagePaths[m.isSimulated()], packagePath)
		if m.startsProcesses() {
			packagePaths[false] = append(packagePaths[false], "./cmd/onetrip")
		}
	}
	for path := range branches {
		sources[path] = insertBranches(sources[path], branches[path])
	}
	var group errgroup.Group
	builds := map[bool]*testBuild{}
	for isSimulated, paths := range packagePaths {
		build := &testBuild{root: root, outputDirectory: filepath.Join(outputDirectory, fmt.Sprint("simulated-", isSimulated)), isSimulated: isSimulated}
		builds[isSimulated] = build
		group.Go(func() error {
			if err := build.writeOverlay(sources); err != nil {
				return err
			}
			return build.compilePackages(ctx, paths...)
		})
	}
	return builds, group.Wait()
}

// runTest runs the mutant's test in shared, or in a build of its own.
func (m mutant) runTest(ctx context.Context, shared *testBuild) (failure string, err error) {
	if m.err != nil {
		return "", m.err
	}
	if m.branch != nil {
		return shared.runTest(ctx, m.mutation, m.getID())
	}
	outputDirectory, err := os.MkdirTemp(shared.outputDirectory, "mutant")
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(outputDirectory)) }()
	build := &testBuild{root: shared.root, outputDirectory: outputDirectory, isSimulated: shared.isSimulated}
	if err := build.writeOverlay(map[string]string{m.file.path: m.mutated}); err != nil {
		return "", err
	}
	return build.runTest(ctx, m.mutation, "")
}

// testRun is the result of a test. Its other fields are valid once finished is closed.
type testRun struct {
	finished chan struct{}
	failure  string
	err      error
	duration time.Duration
}

// coreSemaphore bounds the runs of all groups of workers.
var coreSemaphore = make(chan struct{}, runtime.GOMAXPROCS(0))

// startRun blocks until workers is below its limit.
func startRun(workers *errgroup.Group, runTest func() (failure string, err error)) *testRun {
	run := &testRun{finished: make(chan struct{})}
	workers.Go(func() error {
		defer close(run.finished)
		coreSemaphore <- struct{}{}
		defer func() { <-coreSemaphore }()
		startTime := time.Now()
		run.failure, run.err = runTest()
		run.duration = time.Since(startTime)
		return nil
	})
	return run
}

// waitForVerdict returns an error unless test passes in originalRun and fails in mutantRun.
func waitForVerdict(test string, originalRun, mutantRun *testRun) error {
	<-originalRun.finished
	<-mutantRun.finished
	switch err := cmp.Or(originalRun.err, mutantRun.err); {
	case originalRun.failure != "":
		return fmt.Errorf("%s fails without the mutation: %s", test, originalRun.failure)
	case err == nil && mutantRun.failure == "":
		return fmt.Errorf("%w %s", errSurvived, test)
	default:
		return err
	}
}

// runMutants runs each test once without a mutation and once for each of its mutants, and calls printVerdict for each mutant.
func runMutants(ctx context.Context, mutants []mutant, builds map[bool]*testBuild, workerCount int, printVerdict func(verdict string, isCaught bool)) {
	var workers errgroup.Group
	var verdicts sync.WaitGroup
	workers.SetLimit(workerCount)
	originalRuns := map[string]*testRun{}
	for _, m := range mutants {
		shared, originalRun := builds[m.isSimulated()], originalRuns[m.test]
		if originalRun == nil {
			originalRun = startRun(&workers, func() (string, error) { return shared.runTest(ctx, m.mutation, "") })
			originalRuns[m.test] = originalRun
		}
		mutantRun := startRun(&workers, func() (string, error) { return m.runTest(ctx, shared) })
		verdicts.Go(func() {
			if err := waitForVerdict(m.test, originalRun, mutantRun); err != nil {
				printVerdict(fmt.Sprintf("FAILED  %s: %v", m.name, err), false)
				return
			}
			printVerdict(fmt.Sprintf("caught  %s (%.1f s; original %.1f s)\n        %s: %.160s",
				m.name, mutantRun.duration.Seconds(), originalRun.duration.Seconds(), m.test, mutantRun.failure), true)
		})
	}
	verdicts.Wait()
}

// checkMutations prints one verdict for each mutation, and returns an error unless all are caught.
func checkMutations(ctx context.Context, output io.Writer, root string, selected []mutation) (err error) {
	if root, err = filepath.Abs(root); err != nil { // A test builds the binary in another working directory.
		return err
	}
	outputDirectory, err := os.MkdirTemp("", "onetrip-mutate")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(outputDirectory)) }()
	declarations, err := indexDeclarations(root)
	if err != nil {
		return err
	}
	mutants := make([]mutant, len(selected))
	for index := range selected {
		m := &mutants[index]
		m.mutation = selected[index]
		if m.file, m.mutated, m.err = m.apply(declarations); m.err == nil {
			m.branch = buildBranch(m.mutation, m.file, m.mutated)
		}
	}
	builds, err := prepareSharedBuilds(ctx, root, outputDirectory, mutants)
	if err != nil {
		return err
	}
	slices.SortStableFunc(mutants, func(a, b mutant) int { return cmp.Compare(b.estimateCost(), a.estimateCost()) })

	var mutex sync.Mutex
	failureCount := 0
	printVerdict := func(verdict string, isCaught bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if fmt.Fprintln(output, verdict); !isCaught {
			failureCount++
		}
	}
	var groups sync.WaitGroup
	for startsProcesses, workerCount := range map[bool]int{false: cap(coreSemaphore), true: max(1, cap(coreSemaphore)/coresPerCluster)} {
		group := slices.DeleteFunc(slices.Clone(mutants), func(m mutant) bool { return m.startsProcesses() != startsProcesses })
		groups.Go(func() { runMutants(ctx, group, builds, workerCount, printVerdict) })
	}
	if groups.Wait(); failureCount > 0 {
		return fmt.Errorf("%d of %d mutations are not caught", failureCount, len(selected))
	}
	fmt.Fprintf(output, "all %d mutations are caught\n", len(selected))
	return nil
}
