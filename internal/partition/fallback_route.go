package partition

import (
	"time"

	"github.com/vurelia/onetrip/internal/partition/flowcontrol"
)

const (
	// A replica stops serving once its backlog delay has exceeded twice the majority's by slowDelay for slowDuration.
	slowDelay, slowDuration = 400 * time.Millisecond, 200 * time.Millisecond
	// It serves again once that excess has been below recoveryDelay for recoveryDuration.
	recoveryDelay, recoveryDuration = 20 * time.Millisecond, time.Second
)

// fallbackRoute decides when the clients of a slow replica use another site.
type fallbackRoute struct {
	isNeeded bool
	// confirmationTime is the last time at which the delays agreed with isNeeded.
	confirmationTime time.Duration
}

func (f *fallbackRoute) update(now time.Duration, delays flowcontrol.Delays) {
	threshold, duration := slowDelay, slowDuration
	if f.isNeeded {
		threshold, duration = recoveryDelay, recoveryDuration
	}
	if isSlow := delays.Own > 2*delays.Majority+threshold; isSlow == f.isNeeded || now-f.confirmationTime >= duration {
		f.isNeeded, f.confirmationTime = isSlow, now
	}
}
