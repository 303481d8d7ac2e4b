package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/vurelia/onetrip/internal/network/linkfault"
)

// HostClocks provides what package time does not tell about a machine's clocks.
type HostClocks interface {
	// ReadBootClock returns the time since the boot, suspends included.
	ReadBootClock() time.Duration
	// ReadSlew returns how far time daemons have advanced the boot clock and the monotonic clock since the boot.
	ReadSlew() time.Duration
	// GetClockSkew returns what a test adds to the wall clock.
	GetClockSkew() time.Duration
}

// SetHostClocks replaces the operating system's clocks. It must precede every other call.
func (m *Monitor) SetHostClocks(clocks HostClocks) {
	m.host, m.startBootTime, m.startTime = clocks, clocks.ReadBootClock(), time.Now()
	m.estimator.slew = slewLimiter{totalSlew: clocks.ReadSlew()}
}

type systemClocks struct{ *linkfault.Injector }

func (systemClocks) ReadBootClock() time.Duration { return readSystemClock(bootClockID) }

func readSystemClock(clockID int32) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(clockID, &now); err != nil {
		panic(fmt.Errorf("reading clock %d: %w", clockID, err))
	}
	return time.Duration(now.Nano())
}
