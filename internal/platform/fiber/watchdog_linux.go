package fiber

import (
	"os"
	"time"
)

// watchdogInterval is the least time without a poll after which the workers count as blocked.
const watchdogInterval = 40 * time.Millisecond

// watchdog is a timerfd that polls keep from expiring. A runtime timer would wake two threads in each period.
type watchdog struct {
	descriptor int
	armTime    time.Duration
}

func newWatchdog() watchdog {
	descriptor, err := createTimerDescriptor()
	requireSuccess(err)
	armTimer(descriptor, 2*watchdogInterval, watchdogInterval)
	return watchdog{descriptor: descriptor}
}

// postponeWatchdogLocked follows each poll.
func (s *scheduler) postponeWatchdogLocked() {
	if s.pollTime-s.watchdog.armTime >= watchdogInterval {
		s.watchdog.armTime, s.targetWorkerCount = s.pollTime, s.maxBusyWorkerCount
		armTimer(s.watchdog.descriptor, 2*watchdogInterval, watchdogInterval)
	}
}

// runWatchdog adds a worker when all are blocked.
func (s *scheduler) runWatchdog() {
	timer := os.NewFile(uintptr(s.watchdog.descriptor), "watchdog timerfd")
	for expirationCount := make([]byte, 8); ; {
		_, err := timer.Read(expirationCount)
		requireSuccess(err)
		s.mutex.Lock()
		if !s.isPolling {
			s.targetWorkerCount = max(s.maxBusyWorkerCount, s.runningCount+1)
			s.addWorkerLocked()
		}
		s.mutex.Unlock()
	}
}
