package order

import "time"

// Interval bounds the true time. A deadline is set from Latest, and has passed once it is before Earliest.
type Interval struct {
	// Each bound is zero while it is unknown.
	Earliest, Latest Timestamp
	// LegacyDelay converts a deadline that release 358d835 set, on a clock that could be late, to the true time.
	LegacyDelay time.Duration
}

// NewInstant returns the Interval that contains only now.
func NewInstant(now Timestamp) Interval { return Interval{Earliest: now, Latest: now} }
