package bench

import (
	"context"
	"time"

	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/platform/timer"
)

// runWithSleeper calls body, which must wait only in sleepUntil. That returns false if ctx ends before the deadline.
func (r *run) runWithSleeper(ctx context.Context, body func(sleepUntil func(deadline time.Time) bool)) {
	if r.HasSimulatedClock {
		body(func(deadline time.Time) bool { return timer.SleepFor(ctx, time.Until(deadline)) == nil })
		return
	}
	sender := fiber.NewUrgent()
	defer context.AfterFunc(ctx, sender.Resume)()
	sender.Run(func() {
		body(func(deadline time.Time) bool {
			if time.Until(deadline) <= 0 {
				sender.Yield()
			}
			for ctx.Err() == nil && time.Until(deadline) > 0 {
				sender.SuspendUntil(deadline)
			}
			return ctx.Err() == nil
		})
	})
}
