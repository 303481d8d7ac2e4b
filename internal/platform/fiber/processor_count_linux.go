package fiber

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Setting GOMAXPROCS turns off the runtime's updates from the CPU affinity and the cgroup's limit. This file replaces them.

// limitPollInterval is that of the runtime.
const limitPollInterval = time.Second

// adoptProcessorCount takes GOMAXPROCS as the limit of busy workers, and raises it by one.
func (s *scheduler) adoptProcessorCount() {
	processorCount := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(processorCount + 1) // The polling worker keeps a processor while it sleeps.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxBusyWorkerCount = processorCount
}

// followProcessorLimits asks the runtime for the count only if its inputs differ from previous, since that stops all goroutines.
func (s *scheduler) followProcessorLimits(previous string) {
	for range time.Tick(limitPollInterval) {
		if current := readProcessorLimits(); current != previous {
			previous = current
			runtime.SetDefaultGOMAXPROCS()
			s.adoptProcessorCount()
		}
	}
}

// readProcessorLimits returns a text that changes with the affinity or the cgroup's quota. It omits what it cannot read.
func readProcessorLimits() string {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &allowed)
	limits := fmt.Sprint(allowed.Count())
	memberships, _ := os.ReadFile("/proc/self/cgroup")
	for line := range strings.Lines(string(memberships)) {
		_, membership, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(membership, ":")
		names := []string{"cpu.max"}
		if slices.Contains(strings.Split(controllers, ","), "cpu") { // cgroup version 1
			names = []string{"cpu.cfs_quota_us", "cpu.cfs_period_us"}
		} else if controllers != "" {
			continue
		}
		for _, directory := range []string{group, "/"} { // A container without a cgroup namespace has its group at the root.
			for _, name := range names {
				value, _ := os.ReadFile(filepath.Join("/sys/fs/cgroup", controllers, directory, name))
				limits += " " + string(value)
			}
		}
	}
	return limits
}
