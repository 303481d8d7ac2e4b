package timer

import (
	"context"
	"time"
)

// SleepFor returns after duration, with the runtime's precision, or when ctx ends. It returns ctx.Err().
func SleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// PollUntil calls condition at once and then after each interval, until it returns true or an error, or ctx ends.
func PollUntil(ctx context.Context, interval time.Duration, condition func() (isMet bool, err error)) error {
	for {
		if isMet, err := condition(); isMet || err != nil {
			return err
		}
		if err := SleepFor(ctx, interval); err != nil {
			return err
		}
	}
}
