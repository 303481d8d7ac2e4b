package promises

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// machineMonitor measures how late the test's own timers fire, which shows whether a busy machine explains a
// missed time limit. It never excuses one.
type machineMonitor struct{ longestDelay atomic.Int64 }

func startMachineMonitor(ctx context.Context) *machineMonitor {
	const period = 5 * time.Millisecond
	m := &machineMonitor{}
	go func() {
		for ctx.Err() == nil {
			start := time.Now()
			time.Sleep(period)
			m.longestDelay.Store(max(m.longestDelay.Load(), int64(time.Since(start)-period)))
		}
	}()
	return m
}

// takeReport describes the time since the previous call.
func (m *machineMonitor) takeReport() string {
	return fmt.Sprint("timers were late by up to ", time.Duration(m.longestDelay.Swap(0)).Round(time.Millisecond))
}
