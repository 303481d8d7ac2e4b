package fiber

import (
	"sync/atomic"
	"time"
)

const (
	// maxWakeDelay clips a late wake-up, so that one pause of an idle process does not count as load.
	maxWakeDelay = 20 * PollInterval
	// loadWindow is the least period over which the load is measured.
	loadWindow = 90 * time.Millisecond
	// loadMemory smooths the busy share, which would otherwise oscillate with the batching that it causes.
	loadMemory = 250 * time.Millisecond
)

// loadMeter measures how much of the time the fibers run or wait for a processor.
type loadMeter struct {
	// idleTime is the time since windowStart in which the scheduler had nothing to do.
	idleTime, windowStart time.Duration
	busyShare             float64 // as of windowStart
}

// addSleep follows a period from startTime to endTime in which no fiber ran, and which was due to end at wakeTime.
func (m *loadMeter) addSleep(startTime, wakeTime, endTime time.Duration) {
	wakeDelay := min(max(endTime-wakeTime, 0), maxWakeDelay)
	m.idleTime += max(endTime-wakeDelay-startTime, 0)
}

func (m *loadMeter) measureBusyShare(now time.Duration) float64 {
	if elapsed := now - m.windowStart; elapsed >= loadWindow {
		sample, weight := max(1-float64(m.idleTime)/float64(elapsed), 0), min(float64(elapsed)/float64(loadMemory), 1)
		*m = loadMeter{windowStart: now, busyShare: m.busyShare + weight*(sample-m.busyShare)}
	}
	return m.busyShare
}

// MeasureBusyShare returns the recent share of the time in which a fiber ran or waited for a processor, from 0 to 1.
// Load, contention and stolen time all raise it.
func MeasureBusyShare() float64 {
	if getSimulatedThread != nil {
		return 0
	}
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.load.measureBusyShare(s.readClockLocked())
}

// batchingDelay is the result of GetBatchingDelay.
var batchingDelay atomic.Int64

// SetBatchingInterval makes an otherwise idle scheduler poll about twice in interval, and at most once a PollInterval.
func SetBatchingInterval(interval time.Duration) {
	if getSimulatedThread == nil {
		batchingDelay.Store(int64(interval / 2))
	}
}

// GetBatchingDelay returns how long input or output may wait in order to share a system call and a packet.
func GetBatchingDelay() time.Duration { return time.Duration(batchingDelay.Load()) }
