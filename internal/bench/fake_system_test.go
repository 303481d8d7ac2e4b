package bench

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The resolver creates channels on its first use, which must not belong to one test's simulated clock.
func init() { resolveAddress("localhost:1") }

// runSimulated runs body on a simulated clock, which advances only while every goroutine waits. A stall
// of the machine is therefore invisible to it.
func runSimulated(t *testing.T, body func(ctx context.Context)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		body(t.Context())
		time.Sleep(time.Minute) // The fake nodes send their last delayed replies.
	})
}

func (c *fakeCluster) dialAddress(_ context.Context, address string) (net.Conn, error) {
	address = resolveAddress(address)
	index := slices.IndexFunc(c.nodes, func(member *fakeNode) bool { return member.ClientAddress == address })
	dialed, accepted := net.Pipe()
	go c.serveSocket(c.nodes[index], accepted)
	return pipeSocket{dialed}, nil
}

// pipeSocket fails with the error of a closed TCP socket.
type pipeSocket struct{ net.Conn }

func (s pipeSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	if errors.Is(err, io.ErrClosedPipe) {
		err = net.ErrClosed
	}
	return size, err
}

func (*fakeCluster) newSleeper() sleeper { return &runtimeSleeper{closed: make(chan struct{})} }

type runtimeSleeper struct {
	closed    chan struct{}
	closeOnce sync.Once
}

func (s *runtimeSleeper) SleepUntil(deadline time.Time) bool {
	select {
	case <-time.After(time.Until(deadline)):
		return true
	case <-s.closed:
		return false
	}
}

func (s *runtimeSleeper) Close() { s.closeOnce.Do(func() { close(s.closed) }) }
