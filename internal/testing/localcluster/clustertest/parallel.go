package clustertest

import (
	"runtime"
	"testing"
)

// ParallelLimit is a semaphore that bounds the tests of one package that run at the same time.
type ParallelLimit chan struct{}

// NewParallelLimit allows one test for every coresPerTest cores, and at least one.
func NewParallelLimit(coresPerTest int) ParallelLimit {
	return make(ParallelLimit, max(1, runtime.GOMAXPROCS(0)/coresPerTest))
}

// RunInParallel calls t.Parallel and acquires the semaphore, which it releases after the test's later cleanups.
func (l ParallelLimit) RunInParallel(t *testing.T) {
	t.Parallel()
	l <- struct{}{}
	t.Cleanup(func() { <-l })
}
