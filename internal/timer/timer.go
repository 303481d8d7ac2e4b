// Package timer provides timers with sub-millisecond precision. The Go runtime sleeps in
// epoll_wait, whose timeout is in whole milliseconds, so its own timers fire up to a millisecond
// late in an otherwise idle process. On Linux this package uses a timerfd instead.
package timer

import (
	"sync"
	"time"
)

// Timer is a reusable one-shot timer. It is safe for concurrent use.
type Timer struct {
	// C receives one value when the timer expires.
	C <-chan struct{}

	expirations chan struct{}
	alarm       *alarm

	mutex    sync.Mutex
	deadline time.Time // zero while stopped
}

// New returns a stopped Timer. The caller must Close it.
func New() *Timer {
	expirations := make(chan struct{}, 1)
	timer := &Timer{C: expirations, expirations: expirations, alarm: newAlarm()}
	go timer.alarm.waitUntil(func() bool {
		timer.signalIfExpired()
		return false
	})
	return timer
}

func (t *Timer) signalIfExpired() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.deadline.IsZero() && time.Until(t.deadline) <= 0 {
		t.deadline = time.Time{}
		t.expirations <- struct{}{} // cannot block: Reset emptied the channel
	}
}

// Reset makes the timer expire after duration. An earlier expiration that was not yet received
// from C is discarded.
func (t *Timer) Reset(duration time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	select {
	case <-t.expirations:
	default:
	}
	t.deadline = time.Now().Add(duration)
	t.alarm.set(duration)
}

// Close releases the timer's resources.
func (t *Timer) Close() { t.alarm.close() }
