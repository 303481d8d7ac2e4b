package fiber

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// See journal/design/processor-contention.md.
const (
	// maxWakeDelay clips a sample, so that one pause of the process does not count as contention.
	maxWakeDelay = 4 * PollInterval
	// uncontendedWakeDelay is what a virtual machine takes to wake an idle processor.
	uncontendedWakeDelay = PollInterval / 5
	// wakeDelaySampleCount is the memory of the mean wake-up delay.
	wakeDelaySampleCount = 128
	// wakeDelayFactor converts a wake-up's delay to a batching interval. A write waits for about ten wake-ups.
	wakeDelayFactor = 20
	// maxBatchWork is the CPU time of a batch beyond which its fixed cost is negligible.
	maxBatchWork = 3 * PollInterval
	// usageWindow is the least period over which the CPU usage is measured.
	usageWindow = 250 * time.Millisecond
)

// contentionMeter measures how long the polling worker waits for a processor, and how much CPU the process uses.
type contentionMeter struct {
	meanWakeDelay time.Duration
	// usedCores is the mean of the window that ended at windowStart, when the process had used windowCPUTime.
	usedCores                  float64
	windowStart, windowCPUTime time.Duration
}

func (m *contentionMeter) addWakeDelay(delay time.Duration) {
	m.meanWakeDelay += (min(delay, maxWakeDelay) - m.meanWakeDelay) / wakeDelaySampleCount
}

func (m *contentionMeter) addCPUTime(now, cpuTime time.Duration) {
	if elapsed := now - m.windowStart; elapsed >= usageWindow {
		m.usedCores, m.windowStart, m.windowCPUTime = float64(cpuTime-m.windowCPUTime)/float64(elapsed), now, cpuTime
	}
}

func (m *contentionMeter) getBatchingInterval() time.Duration {
	interval := wakeDelayFactor * max(m.meanWakeDelay-uncontendedWakeDelay, 0)
	if float64(interval)*m.usedCores > float64(maxBatchWork) {
		return time.Duration(float64(maxBatchWork) / m.usedCores)
	}
	return interval
}

// MeasureBatchingInterval returns the period in which this process should batch its work, because the machine's
// processors are contended. It is zero without contention, and short for a busy process, whose batches are large anyway.
func MeasureBatchingInterval() time.Duration {
	if getSimulatedThread != nil {
		return 0
	}
	var cpuTime unix.Timespec
	requireSuccess(os.NewSyscallError("clock_gettime", unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime)))
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.contention.addCPUTime(s.readClockLocked(), time.Duration(cpuTime.Nano()))
	return s.contention.getBatchingInterval()
}

// SetBatchingInterval makes an otherwise idle scheduler poll about twice in interval, and at most once a PollInterval.
func SetBatchingInterval(interval time.Duration) {
	if getSimulatedThread != nil {
		return
	}
	s := getScheduler()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.idlePollInterval = max(interval/2-PollInterval, PollInterval)
}
