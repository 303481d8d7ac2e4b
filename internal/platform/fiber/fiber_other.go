//go:build !linux

package fiber

import (
	"net"
	"runtime"
	"time"
)

type schedulingState struct {
	resumed chan struct{}
}

func newSchedulingState() schedulingState { return schedulingState{resumed: make(chan struct{}, 1)} }

// Start runs body on the fiber. It may be called once.
func (f *Fiber) Start(body func()) {
	go func() {
		defer close(f.finished)
		for body(); f.shouldRestart; body() {
			f.shouldRestart = false
			f.Suspend()
		}
	}()
}

// Resume ends the fiber's current suspension, or else its next one. It never blocks.
func (f *Fiber) Resume() {
	select {
	case f.resumed <- struct{}{}:
	default:
	}
}

// Yield lets the other runnable fibers run.
func (f *Fiber) Yield() { runtime.Gosched() }

// RunBlocking calls operation, which may block, without delaying other fibers.
func (f *Fiber) RunBlocking(operation func()) { operation() }

func (f *Fiber) suspend(deadline time.Time, _ bool) {
	var expired <-chan time.Time
	if !deadline.IsZero() {
		expired = time.After(time.Until(deadline))
	}
	select {
	case <-f.resumed:
	case <-expired:
	}
}

// NewSocket takes ownership of connection, and closes it after an error.
func NewSocket(connection net.Conn) (Socket, error) {
	return &blockingSocket{connection: connection}, nil
}

// GetQueueDelay returns zero, since the Go scheduler queues the fibers.
func GetQueueDelay() (ordinary, backlogged time.Duration) { return 0, 0 }

// MeasureBusyShare returns zero, since the Go scheduler wakes the fibers.
func MeasureBusyShare() float64 { return 0 }

// SetBatchingInterval has no effect.
func SetBatchingInterval(time.Duration) {}

// GetBatchingDelay returns zero.
func GetBatchingDelay() time.Duration { return 0 }

// CountUndeliveredBytes returns 0, because only Linux reports the bytes that the peer has not acknowledged.
func CountUndeliveredBytes(Socket) int { return 0 }

// HasPeerClosed returns false, because only Linux has TCP_INFO.
func HasPeerClosed(Socket) bool { return false }

// CorkOutput has no effect, because only Linux has TCP_CORK.
func CorkOutput(Socket) {}
