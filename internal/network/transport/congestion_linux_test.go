package transport

import (
	"net"
	"os"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/network/transport/transporttest"
	"github.com/vurelia/onetrip/internal/platform/fiber"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func TestBothEndsOfAPeerConnectionUseBBRAcrossRestarts(t *testing.T) {
	if allowed, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_allowed_congestion_control"); !strings.Contains(string(allowed), "bbr") {
		t.Skip("the kernel does not offer BBR")
	}
	listenConfig := NewListenConfig()
	listener, err := listenConfig.Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer func() { _ = listener.Close() }()
	cluster := transporttest.NewConfig(3, 1)
	cluster.Nodes[1].PeerAddress = listener.Addr().String()
	dialed, err := New(Options{Cluster: cluster}).options.Dial(t.Context(), 1)
	testutil.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)
	for end, connection := range map[string]net.Conn{"dialed": dialed, "accepted": accepted} {
		socket, err := connection.(*net.TCPConn).SyscallConn()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) {
			if restartCongestionControl(descriptor); !isUsingBBR(descriptor) {
				t.Errorf("the %s end does not use BBR", end)
			}
			setCongestionControl(descriptor, "reno")
			if restartCongestionControl(descriptor); isUsingBBR(descriptor) {
				t.Errorf("a restart changed the algorithm of the %s end", end)
			}
		}))
		testutil.RequireNoError(t, connection.Close())
	}
}

func TestUnsentSizeCountsWhatTheReceiverDoesNotTake(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer func() { _ = listener.Close() }()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	testutil.RequireNoError(t, err)
	socket, err := fiber.NewSocket(connection)
	testutil.RequireNoError(t, err)
	defer func() { _ = socket.Close() }()
	var initialSize, finalSize int
	socket.Control(func(descriptor uintptr) { initialSize = readSocketState(descriptor).unsentSize })
	for block := make([]byte, 1<<20); socket.TryWrite(block) == len(block); {
		t.Log("the socket took a whole block")
	}
	socket.Control(func(descriptor uintptr) { finalSize = readSocketState(descriptor).unsentSize })
	if initialSize != 0 || finalSize == 0 {
		t.Errorf("the socket had %d unsent bytes when new and %d when full; expected none and some", initialSize, finalSize)
	}
}
