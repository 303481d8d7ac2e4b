package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/platform/limits"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestLeakedConnectionsDoNotLockOutPeer(t *testing.T) {
	network := transporttest.NewNetwork(t, 2, 1, 0)
	dialer, acceptor := newTestNode(network, 0), newTestNode(network, 1)
	acceptor.handshakes = limits.NewConnectionSet(2)
	acceptor.startServing(t, network.Listeners[1])
	for range 8 {
		leaked, err := net.Dial("tcp", network.Listeners[1].Addr().String())
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = leaked.Close() })
	}
	stream, err := dialer.OpenStream(t.Context(), 1)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, stream.Close())
}

func TestStreamsAreBoundedInEachDirection(t *testing.T) {
	network := transporttest.NewNetwork(t, 2, 1, 0)
	dialer, acceptor := newTestNode(network, 0), newTestNode(network, 1)
	dialer.outboundStreams, acceptor.inboundStreams = semaphore.NewWeighted(2), semaphore.NewWeighted(1)
	acceptor.startServing(t, network.Listeners[1])
	for range 2 { // The second round needs what the first has released.
		admitted, err := dialer.OpenStream(t.Context(), 1)
		testutil.RequireNoError(t, err)
		served := testutil.ReceiveValue(t, acceptor.streams)
		refused, err := dialer.OpenStream(t.Context(), 1)
		testutil.RequireNoError(t, err)
		if _, err := refused.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("a read of the second inbound stream returned %v, expected EOF", err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		_, err = dialer.OpenStream(ctx, 1)
		cancel()
		testutil.RequireError(t, err, "within the limit of")
		testutil.RequireNoError(t, errors.Join(admitted.Close(), served.Close(), refused.Close()))
		_ = admitted.Close() // A second Close must not release the stream again.
	}
}

func TestUnresolvedPeerAndMissingBBRAreLoggedOnce(t *testing.T) {
	var output strings.Builder
	var dialCount atomic.Int64
	dialer := newTestNode(transporttest.NewNetwork(t, 2, 1, 0), 0)
	dialer.options.Logger = slog.New(slog.NewTextHandler(&output, nil))
	dialer.options.Dial = func(context.Context, config.NodeID) (net.Conn, error) {
		dialCount.Add(1)
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: &net.DNSError{Err: "no such host", Name: "mistyped.invalid"}}
	}
	dialer.startServing(t, listenWithReno(t))
	testutil.WaitUntil(t, "repeated dials", func() bool { return dialCount.Load() > 2*minLoggedFailureCount })
	testutil.RequireNoError(t, dialer.Close())
	for _, expected := range []string{"mistyped.invalid: no such host", "tcp_bbr"} {
		if strings.Count(output.String(), expected) != 1 {
			t.Errorf("the log is %q, expected one line with %q", output.String(), expected)
		}
	}
}

func listenWithReno(t *testing.T) net.Listener {
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) { setCongestionControl(descriptor, "reno") })
	}}
	listener, err := listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	return listener
}
