//go:build !linux

package timer

import (
	"math"
	"sync"
	"time"
)

// alarm is a runtime timer; kqueue, unlike epoll, takes its timeout in nanoseconds.
type alarm struct {
	timer     *time.Timer
	closed    chan struct{}
	closeOnce sync.Once
}

func newAlarm() *alarm {
	return &alarm{timer: time.NewTimer(math.MaxInt64), closed: make(chan struct{})}
}

// set replaces the pending expiration.
func (a *alarm) set(duration time.Duration) { a.timer.Reset(duration) }

// waitUntil evaluates isDone now and after each expiration until it holds. It returns false if the
// alarm is closed first.
func (a *alarm) waitUntil(isDone func() bool) bool {
	for !isDone() {
		select {
		case <-a.timer.C:
		case <-a.closed:
			return false
		}
	}
	return true
}

func (a *alarm) close() { a.closeOnce.Do(func() { close(a.closed) }) }
