package clock

import "golang.org/x/sys/unix"

// bootClockID names the clock that counts from the system's boot, suspends included.
const bootClockID = unix.CLOCK_BOOTTIME
