package clock

import "time"

// A time daemon slews the wall, monotonic and boot clocks together, on Linux by up to 10%. A node subtracts what exceeds
// a rate limit from each reading, and the rest of this package sees only the result (rule S6 of docs/safety.md).

const (
	// followedSlewDivisor gives a rate limit of 625 ppm: a frequency correction of 500 ppm, and a leap smear or an offset.
	followedSlewDivisor = 1600
	// maxSlewBacklog is the largest offset that is followed at that rate, and not compensated. It includes a leap second.
	maxSlewBacklog = MaxFollowedStep * 5 / 4
	// slewSampleInterval keeps system calls out of most readings. These include at most a tenth of it as slew.
	slewSampleInterval = 10 * time.Millisecond
)

// slewLimiter limits the rate of the system's clocks against the hardware's oscillator.
type slewLimiter struct {
	// totalSlew is HostClocks.ReadSlew as of sampleTime, which is on the system's monotonic clock.
	totalSlew, sampleTime time.Duration
	// excess is the slew that has not been followed since the process started.
	excess time.Duration
	// backlog is the slew that has yet to be followed. The wall clock's remaining excess is in its compensation.
	backlog time.Duration
	// lastMonotonic is the last result of convertMonotonic.
	lastMonotonic time.Duration
}

func (l *slewLimiter) needsSample(systemMonotonic time.Duration) bool {
	return systemMonotonic-l.sampleTime >= slewSampleInterval
}

// convertMonotonic never decreases.
func (l *slewLimiter) convertMonotonic(systemMonotonic time.Duration) time.Duration {
	l.lastMonotonic = max(l.lastMonotonic, systemMonotonic-l.excess)
	return l.lastMonotonic
}

func (l *slewLimiter) convertReading(system reading) reading {
	system.monotonic, system.wall = l.convertMonotonic(system.monotonic), system.wall.Add(-l.backlog)
	return system
}

// observeSlew takes a sample of HostClocks.ReadSlew. A transfer between the backlog and the compensation changes no reading.
func (e *estimator) observeSlew(systemMonotonic, totalSlew time.Duration) {
	l := &e.slew
	change, limit := totalSlew-l.totalSlew, (systemMonotonic-l.sampleTime)/followedSlewDivisor
	change -= min(max(l.backlog+change, -limit), limit)
	l.totalSlew, l.sampleTime, l.excess, l.backlog = totalSlew, systemMonotonic, l.excess+change, l.backlog+change
	if l.backlog.Abs() > maxSlewBacklog || e.compensation != 0 && l.backlog.Abs() > wallStepTolerance {
		e.compensation, l.backlog = e.compensation+l.backlog, 0
		if e.compensation.Abs() <= MaxFollowedStep/2 {
			e.compensation, l.backlog = 0, e.compensation
		}
	}
}
