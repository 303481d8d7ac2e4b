package clockcheck

import (
	"time"

	"golang.org/x/sys/unix"
)

// IsKernelSynchronized reports whether a time daemon has told the kernel that the wall clock is within maxClockError.
// It ignores the maximum error, which the kernel raises by 0.5 ms a second between the daemon's updates.
func IsKernelSynchronized(maxClockError time.Duration) bool {
	var timex unix.Timex
	state, err := unix.Adjtimex(&timex)
	return err == nil && state == unix.TIME_OK && time.Duration(timex.Esterror)*time.Microsecond <= maxClockError
}
