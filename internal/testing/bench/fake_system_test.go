package bench

import (
	"context"
	"errors"
	"io"
	"net"
	"slices"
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

func (c *fakeCluster) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	address = resolveAddress(address)
	index := slices.IndexFunc(c.nodes, func(member *fakeNode) bool { return member.ClientAddress == address })
	if index < 0 { // The admin address has a real listener.
		return new(net.Dialer).DialContext(ctx, network, address)
	}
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
