package scheme

import (
	"fmt"
	"time"
)

// Leases has the parameters of local reads in an epoch; see docs/local-read-safety.md. The zero value allows none.
type Leases struct {
	// MaxClockError bounds the error of a wall clock that its node trusts.
	MaxClockError time.Duration
	// VisibilityDelay is the true time from a proposal's timestamp to its earliest execution.
	VisibilityDelay time.Duration
	// Duration is that of a grant, and so the delay of the next epoch.
	Duration time.Duration
}

// IsEnabled reports whether the epoch is leased.
func (l *Leases) IsEnabled() bool { return l.MaxClockError != 0 }

func (l *Leases) validateDurations() error {
	if *l != (Leases{}) && (l.MaxClockError <= 0 || l.VisibilityDelay < 0 || l.Duration <= 0) {
		return fmt.Errorf("leases %+v need a positive MaxClockError and Duration, and a non-negative VisibilityDelay", *l)
	}
	return nil
}
