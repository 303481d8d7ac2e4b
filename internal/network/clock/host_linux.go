package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// bootClockID names the clock that counts from the system's boot, suspends included.
const bootClockID = unix.CLOCK_BOOTTIME

// ReadSlew repeats a measurement during which the thread was descheduled.
func (systemClocks) ReadSlew() time.Duration {
	for tolerance := 10 * time.Microsecond; ; tolerance *= 2 {
		before, raw, after := readSystemClock(unix.CLOCK_MONOTONIC), readSystemClock(unix.CLOCK_MONOTONIC_RAW), readSystemClock(unix.CLOCK_MONOTONIC)
		if after-before <= tolerance {
			return before + (after-before)/2 - raw
		}
	}
}
