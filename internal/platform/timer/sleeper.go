// Package timer provides sleeps: ones that a context ends, and ones with sub-millisecond precision.
package timer

import "time"

// Sleeper suspends one goroutine until a deadline. The Go runtime sleeps in epoll_wait, whose timeout is
// in whole milliseconds, so its own timers fire up to a millisecond late in an otherwise idle process.
// On Linux a Sleeper uses a timerfd instead.
type Sleeper struct {
	alarm    *alarm
	deadline time.Time
	isDue    func() bool
}

// NewSleeper returns a Sleeper. The caller must Close it.
func NewSleeper() *Sleeper {
	sleeper := &Sleeper{alarm: newAlarm()}
	sleeper.isDue = func() bool { return time.Until(sleeper.deadline) <= 0 }
	return sleeper
}

// SleepUntil returns true at deadline, which must have a monotonic clock reading, or false if
// Close interrupts the sleep.
func (s *Sleeper) SleepUntil(deadline time.Time) bool {
	remaining := time.Until(deadline)
	if remaining <= 0 {
		return true
	}
	s.deadline = deadline
	s.alarm.set(remaining)
	return s.alarm.waitUntil(s.isDue)
}

// Close releases the Sleeper's resources. Any goroutine may call it.
func (s *Sleeper) Close() { s.alarm.close() }
