package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// bootClockID names the clock that counts from the system's boot, suspends included.
const bootClockID = unix.CLOCK_MONOTONIC_RAW

// ReadSlew returns zero, since bootClockID is a raw clock. A slew of the wall clock alone is followed.
func (systemClocks) ReadSlew() time.Duration { return 0 }
